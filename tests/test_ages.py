"""Gets that allow an age, through each interface."""

import os
import re
import signal
import time
from collections.abc import Callable
from pathlib import Path
from types import ModuleType

import pytest
import redis
from harness import RINGKEEP, Node, Reply, Ring, dev_ring, run, wait_for
from ringkeep import Client

AGED = {"ringkeep-max-age": "600"}


def from_a_copy(read: Callable[[], Reply]) -> Reply:
    """A range's first such get is a plain one."""
    replies: list[Reply] = []

    def is_aged() -> bool:
        replies.append(read())
        return replies[-1].headers["age"] != "0"

    wait_for(is_aged, "an answer from a copy")
    return replies[-1]


def cached(node: Node, key: str, value: bytes) -> Reply:
    """Leaves a value in a node's cache."""
    node.http("PUT", f"/v1/keys/{key}", value)
    young = {"ringkeep-max-age": "3"}
    wait_for(lambda: node.http("GET", f"/v1/keys/{key}", headers=young).body == value, "the value")
    return from_a_copy(lambda: node.http("GET", f"/v1/keys/{key}", headers=young))


def test_only_a_get_that_asks_for_it_is_old_and_by_no_more(node: Node, key: str) -> None:
    path = f"/v1/keys/{key}"
    cached(node, key, b"old")
    node.http("PUT", path, b"newer")
    written = time.monotonic()
    old = node.http("GET", path, headers=AGED)
    assert (old.body, 1 <= int(old.headers["age"]) <= 600) == (b"old", True)
    assert node.http("HEAD", path, headers=AGED).headers["content-length"] == "3"
    assert run("curl", "-s", "-H", "Ringkeep-Max-Age: 600", node.url + path) == b"old"
    assert re.search(rb"^ringkeep_aged_answers_total [1-9]", node.http("GET", "/metrics").body, re.MULTILINE)
    plain = node.http("GET", path, headers={"cache-control": "max-age=600"})
    assert (plain.body, plain.headers["age"]) == (b"newer", None)
    assert node.http("GET", path, headers={"ringkeep-max-age": "0"}).body == b"newer"
    time.sleep(max(0, written + 3 - time.monotonic()))
    assert node.http("GET", path, headers={"ringkeep-max-age": "3"}).body == b"newer"


def test_to_a_condition_a_copy_only_answers_304(node: Node, key: str) -> None:
    path = f"/v1/keys/{key}"
    old = cached(node, key, b"old").headers["etag"]
    new = node.http("PUT", path, b"new").headers["etag"]

    def get(name: str, tag: str) -> tuple[int, bool]:
        reply = node.http("GET", path, headers={**AGED, name: tag})
        return reply.status, reply.headers["age"] == "0"

    assert get("if-none-match", old) == (304, False)
    assert get("if-none-match", new) == (304, True)
    assert get("if-none-match", '"other"') == (200, True)
    assert [get("if-match", old), get("if-match", new)] == [(412, True), (200, True)]


def test_sets_batches_and_absences_have_ages(node: Node, key: str) -> None:
    young = {"ringkeep-max-age": "3"}
    node.http("PATCH", f"/v1/keys/{key}-set", {"add": ["a"]})
    wait_for(lambda: node.http("GET", f"/v1/sets/{key}-set", headers=young).json["count"], "the set")
    page = from_a_copy(lambda: node.http("GET", f"/v1/sets/{key}-set", headers=young))
    assert page.json["members"] == ["a"]
    assert from_a_copy(lambda: node.http("GET", f"/v1/keys/{key}-none", headers=AGED)).status == 404
    cached(node, key, b"old")
    node.http("DELETE", f"/v1/keys/{key}")
    reply = node.http("POST", "/v1/batch/get", {"keys": [key, f"{key}-none"]}, AGED)
    results = reply.json["results"]
    assert [(it["status"], it.get("value")) for it in results] == [(200, "old"), (404, None)]
    assert int(reply.headers["age"]) == max(it["age"] for it in results) >= 1
    assert "age" not in node.http("POST", "/v1/batch/get", {"keys": [key]}).json["results"][0]


@pytest.mark.parametrize("name", ["ringkeep-max-age", "ringkeep-timeout"])
@pytest.mark.parametrize("value", ["", "-1", "+1", "1.5", "10s", "1, 2", "86400001", "9" * 30])
def test_a_bad_number_is_refused(node: Node, key: str, name: str, value: str) -> None:
    assert node.http("GET", f"/v1/keys/{key}", headers={name: value}).problem == (400, "bad_request")


def test_a_readonly_connection_reads_copies_and_writes_nothing(node: Node, key: str) -> None:
    cached(node, key, b"old")
    client = node.redis(single_connection_client=True)
    client.set(key, "newer")
    assert client.readonly()
    assert (client.get(key), client.mget([key]), client.strlen(key)) == (b"old", [b"old"], 3)
    with pytest.raises(redis.ReadOnlyError):
        client.set(key, "newest")
    assert client.readwrite()
    assert client.get(key) == b"newer"
    # Gets of one key merge, and the plain one must not take the other's age.
    both = client.pipeline(transaction=False).readonly().get(key).readwrite().get(key).execute()
    assert both[3] == b"newer"


def test_the_command_and_the_python_client_allow_an_age(node: Node, key: str) -> None:
    cached(node, key, b"old")
    with Client(node.url) as client:
        client.put(key, "new")
        one, [many] = client.get(key, max_age=600), client.get_many([key], max_age=600)
        assert [(it.value, it.age > 0) for it in (one, many) if it] == [(b"old", True)] * 2
        assert [(it.value, it.age) for it in [client.get(key)] if it] == [(b"new", 0)]
        with pytest.raises(ValueError, match="max_age"):
            client.get(key, max_age=-1)
    assert run(RINGKEEP, "get", "--node", node.url, "--max-age", 600, key) == b"old"
    assert run(RINGKEEP, "get", "--node", node.url, key) == b"new"


def test_the_example_finds_a_new_book_at_once(catalog: ModuleType, node: Node, key: str) -> None:
    with Client(node.url) as client:
        assert from_a_copy(lambda: node.http("GET", f"/v1/sets/isbn/{key}", headers=AGED)).json["count"] == 0
        catalog.edit(client, key, {"isbn_13": [key]})
        assert catalog.browse(client, key)["revision"] == 1


def test_the_last_member_answers_and_a_timeout_ends_a_batch(tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=3, replicas=3) as ring:
        node, keys = ring.nodes[0], [f"k{n}" for n in range(50)]
        node.http("POST", "/v1/batch/put", {"records": [{"key": key, "value": key} for key in keys]})
        await_vouches(ring)
        for pid in ring.pids()[1:]:
            os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(3)
            results = node.http("POST", "/v1/batch/get", {"keys": keys}, AGED).json["results"]
            assert [it.get("value") for it in results] == keys
            began, hasty = time.monotonic(), {"ringkeep-max-age": "2", "ringkeep-timeout": "300"}
            results = node.http("POST", "/v1/batch/get", {"keys": keys}, hasty).json["results"]
            assert ({it["status"] for it in results}, time.monotonic() - began < 5) == ({503}, True)
        finally:
            for pid in ring.pids()[1:]:
                os.kill(pid, signal.SIGCONT)


def await_vouches(ring: Ring) -> None:
    """Until the first node has a state of every range from after now."""
    began = time.monotonic()

    def are_vouched() -> bool:
        waited = time.monotonic() - began
        unread = {"keys": [f"{waited}-{n}" for n in range(200)]}
        results = ring.nodes[0].http("POST", "/v1/batch/get", unread, AGED).json["results"]
        return all(0 < it.get("age", 0) < waited for it in results)

    wait_for(are_vouched, "a vouch for every range")
