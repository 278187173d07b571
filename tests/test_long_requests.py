"""An idle ring serves each request that is within the limits, or refuses it for good."""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import MIB, Node, dev_ring, run
from lab import Lab, internet
from ringkeep import Client, Put

WORDS_MAX = 65_536


@pytest.fixture(scope="module")
def idle(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    """With time enough for anything, so that only memory is tested."""
    with dev_ring(tmp_path_factory.mktemp("idle"), 1, 1, "--deadline=60s", "--resp-deadline=60s") as ring:
        yield ring.nodes[0]


def test_an_mget_of_many_small_records_is_served(idle: Node) -> None:
    records = {f"/books/OL{n}M": b"%500d" % n for n in range(60_000)}
    Client(idle.url).put_many(Put(key, value) for key, value in records.items())
    assert idle.redis(socket_timeout=90).mget(list(records)) == list(records.values())


def test_an_mget_that_can_never_fit_is_refused_for_good_and_reads_no_further(idle: Node) -> None:
    client, keys = idle.redis(socket_timeout=90), [f"long/{n}" for n in range(80)]
    Client(idle.url).put_many(Put(key, b"v" * MIB) for key in keys)
    assert client.mget(keys[:60]) == [b"v" * MIB] * 60
    for many in [keys, keys[:1] * (WORDS_MAX - 1), keys + [f"none/{n}" for n in range(50_000)]]:
        before = served_gets(idle)
        with pytest.raises(redis.ResponseError, match=r"^LIMIT .* 64 MiB; send fewer"):
            client.mget(many)
        assert len(set(many)) < 100 or served_gets(idle) - before < 5000
    assert client.mget(keys[:2]) == [b"v" * MIB] * 2


def served_gets(node: Node) -> int:
    series = b'ringkeep_requests_total{op="get",outcome="ok"} '
    return int(node.http("GET", "/metrics").body.split(series)[1].split()[0])


@pytest.mark.parametrize(
    ("command", "reply"), [("MGET", [None] * (WORDS_MAX - 1)), ("EXISTS", 0), ("DEL", 0)]
)
def test_a_command_with_the_most_words_and_bytes_is_served(idle: Node, command: str, reply: object) -> None:
    keys = [b"%127d" % n for n in range(WORDS_MAX - 1)]
    assert idle.redis(socket_timeout=90).execute_command(command, *keys) == reply


@pytest.mark.parametrize("protocol", ["--http1.1", "--http2-prior-knowledge"])
def test_the_longest_replies_of_http_are_served(idle: Node, protocol: str, tmp_path: Path) -> None:
    """JSON takes six bytes for each of these."""
    values: list[bytes | set[bytes]] = [
        bytes(MIB),
        {b"\xff" + n.to_bytes(2) for n in range(65_536)},
        b"\xff" * MIB,
    ]
    for kind, value in enumerate(values):
        prefix = f"wide{kind}/"
        keys = [f"{prefix}{n}" for n in range(20)]
        Client(idle.url).put_many(Put(key, value) for key in keys)

        def post(route: str, body: object) -> dict[str, list[dict[str, object]]]:
            return dict(
                json.loads(run("curl", "-sf", protocol, "-d", json.dumps(body), f"{idle.url}/v1/{route}"))
            )

        assert any("value" in it for it in post("batch/get", {"keys": keys})["results"])
        assert "records" in post("list", {"prefix": prefix, "values": True, "limit": 10_000})
        assert "changes" in post("changes", {"prefix": prefix, "cursor": "all", "limit": 10_000})


def test_a_command_that_a_slow_line_cannot_carry_in_time_is_told_to_be_shorter(lab: Lab) -> None:
    client = lab.form(3)[0].redis(socket_timeout=90)
    keys = [f"none/{n}" for n in range(WORDS_MAX - 1)]
    lab.emulate(wan=internet(130, 10))
    for command, code in [("MGET", "LIMIT"), ("DEL", "UNKNOWN")]:
        with pytest.raises(redis.ResponseError, match=rf"^{code} .*of 65535 keys fit .* send fewer"):
            client.execute_command(command, *keys)


def test_the_version_that_clients_go_by_has_ifeq(idle: Node) -> None:
    client = idle.redis(protocol=3)
    for version in [client.info()["redis_version"], client.execute_command("HELLO", 3)[b"version"].decode()]:
        assert tuple(map(int, version.split("."))) >= (8, 4, 0)
