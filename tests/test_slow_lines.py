"""A long value is served if the lines can carry it in time, and its client is otherwise told why not."""

import os
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
import redis
from harness import MIB, RINGKEEP, Node, wait_for
from lab import Lab, internet
from ringkeep import Client, RefusedError

VALUE = b"v" * MIB
AGED = {"Ringkeep-Max-Age": "600"}


def gateway_of_a_long_value(lab: Lab, *flags: str) -> Node:
    Client(lab.form(3)[0].url).put("long", VALUE)
    gateway = lab.add("--gateway", *flags)
    wait_for(gateway.is_ready, "the gateway", 30)
    return gateway


def choke(lab: Lab, members: list[Node], kbit_s: int) -> None:
    lines = {node.peer_addr.split(":")[1]: {"kbit_s": kbit_s} for node in members}
    lab.emulate(wan=internet(10, 100), bad_lines=lines)


def test_every_interface_says_that_a_line_is_too_slow(lab: Lab) -> None:
    gateway = gateway_of_a_long_value(lab, "--deadline=3s", "--resp-deadline=3s")
    choke(lab, lab.nodes[:3], 600)
    reply = gateway.http("GET", "/v1/keys/long")
    assert reply.problem == (503, "slow_line")
    assert "retry-after" not in reply.headers
    with pytest.raises(redis.ResponseError, match=r"^LIMIT .* too slow .*--resp-deadline"):
        gateway.redis(socket_timeout=30).get("long")
    command = subprocess.run(
        [RINGKEEP, "get", "long", "--node", gateway.url], capture_output=True, check=False
    )
    assert command.returncode
    assert b"too slow" in command.stderr
    client = Client(gateway.url, timeout=30, patience=600)
    with pytest.raises(RefusedError, match="503 slow_line"):
        client.get("long")
    with pytest.raises(RefusedError, match="503 slow_line"):
        client.get_many(["none", "long"])
    record = Client([gateway.url, lab.nodes[0].url], timeout=30).get("long")
    assert record
    assert record.value == VALUE


def test_a_lone_nodes_line_is_named_too(tmp_path: Path) -> None:
    with ExitStack() as stack:
        lab = Lab(tmp_path, stack, replicas=1)
        node, gateway = lab.add(), lab.add("--gateway", "--deadline=3s")
        wait_for(lambda: node.is_ready() and gateway.is_ready(), "the nodes", 30)
        Client(node.url).put("long", VALUE)
        choke(lab, [node], 600)
        assert gateway.http("GET", "/v1/keys/long").problem == (503, "slow_line")


def received(node: Node) -> int:
    series = b"\nringkeep_peer_received_bytes_total "
    return int(node.http("GET", "/metrics").body.split(series)[1].split()[0])


def test_a_get_that_allows_an_age_is_told_so_too(lab: Lab) -> None:
    gateway = gateway_of_a_long_value(lab, "--deadline=4s")
    choke(lab, lab.nodes[:3], 600)
    assert gateway.http("GET", "/v1/keys/long", headers=AGED).problem == (503, "slow_line")


@pytest.mark.parametrize("headers", [{}, AGED])
def test_a_value_that_a_slow_line_can_carry_comes_once(lab: Lab, headers: dict[str, str]) -> None:
    gateway = gateway_of_a_long_value(lab, "--deadline=60s")
    keys = [f"long/{n}" for n in range(4)]
    for key in keys:
        Client(lab.nodes[0].url).put(key, VALUE)
    choke(lab, lab.nodes[:3], 1200)

    def comes_once(key: str) -> bool:
        before = received(gateway)
        assert gateway.http("GET", f"/v1/keys/{key}", headers=headers).body == VALUE
        return received(gateway) - before < 1.2 * MIB

    # On a busy machine a source may be late with its first byte, and is then rightly replaced.
    assert any(map(comes_once, keys))


def sent(node: Node) -> int:
    series = b"\nringkeep_peer_sent_bytes_total "
    return int(node.http("GET", "/metrics").body.split(series)[1].split()[0])


def test_a_long_set_through_a_home_uplink_is_sent_once(lab: Lab) -> None:
    """Each try has a new gateway, which has no reading of an orderer's clock."""
    value = os.urandom(1_000_000)
    lab.form(3)
    for index in range(8):
        gateway = lab.add("--gateway")
        wait_for(gateway.is_ready, "the gateway", 30)
        lab.emulate(wan=internet(10, 100), bad_lines={gateway.peer_addr.split(":")[1]: {"kbit_s": 5000}})
        before, refusal = sent(gateway), ""
        with closing(gateway.redis(socket_timeout=30)) as client:
            try:
                client.set(f"k{index}", value)
            except redis.ResponseError as error:
                refusal = str(error)
        # The metrics lag by up to a second.
        time.sleep(1.5)
        copies = (sent(gateway) - before) / len(value)
        assert copies < 1.5 or "too few of the key's replicas" not in refusal, f"try {index}"
