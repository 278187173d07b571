"""Sets and counters, over HTTP and through the commands. test_redis.py compares their Redis replies."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import RINGKEEP, Node, Reply, Ring, dev_ring, run


def patch(node: Node, key: str, body: object, **headers: str) -> Reply:
    named = {name.replace("_", "-"): value for name, value in headers.items()}
    return node.http("PATCH", f"/v1/keys/{key}", body, named)


def members(node: Node, key: str) -> list[Any]:
    page = node.http("GET", f"/v1/sets/{key}?limit=10000").json
    assert page["count"] == len(page["members"])
    return list(page["members"])


def test_a_counter_takes_conditions_and_retries(ring: Ring, key: str) -> None:
    first = patch(ring.nodes[0], key, {"increment": 5}, idempotency_key="once")
    assert patch(ring.nodes[1], key, {"increment": -7}, if_match=first.headers["etag"]).json == {"value": -2}
    again = patch(ring.nodes[2], key, {"increment": 5}, idempotency_key="once")
    assert (again.json, again.headers["etag"]) == ({"value": 5}, first.headers["etag"])
    node = ring.nodes[0]
    assert patch(node, key, {"increment": 6}, idempotency_key="once").status == 422
    assert patch(node, key, {"increment": 1}, if_match=first.headers["etag"]).status == 412
    assert patch(node, key, {"increment": -(2**63)}).problem == (409, "overflow")
    assert patch(node, key, {"add": ["a"]}).problem == (409, "wrong_kind")
    bad: object
    for bad in ({}, {"increment": 1, "add": []}, {"increment": 1.5}, {"increment": "1"}, {"add": "a"}, []):
        assert patch(node, key, bad).status == 400
    assert node.http("GET", f"/v1/keys/{key}").body == b"-2"


def test_a_set_is_read_in_pages_and_goes_with_its_last_member(node: Node, key: str) -> None:
    binary = {"base64": "/w=="}
    assert patch(node, key, {"add": ["b c", binary, "", "b c"]}).json == {
        "added": 3,
        "removed": 0,
        "count": 3,
    }
    pages = [
        node.http("GET", f"/v1/sets/{key}?limit=1{after}").json for after in ("", "&after=", "&after=b+c")
    ]
    assert [(page["members"], page["next"]) for page in pages] == [
        ([""], ""),
        (["b c"], "b c"),
        ([binary], None),
    ]
    assert node.http("GET", f"/v1/sets/{key}?after=%FF").json["members"] == []
    unchanged = patch(node, key, {"add": [""], "remove": ["z"]})
    assert unchanged.json == {"added": 0, "removed": 0, "count": 3}
    assert unchanged.headers["etag"] == node.http("GET", f"/v1/sets/{key}").headers["etag"]
    assert node.http("GET", f"/v1/keys/{key}").problem == (409, "wrong_kind")
    assert patch(node, key, {"remove": ["", "b c", binary]}).json == {"added": 0, "removed": 3, "count": 0}
    assert node.http("GET", f"/v1/keys/{key}").status == 404
    assert members(node, key) == []


def test_a_pipeline_about_a_large_set_is_answered_in_order(node: Node, key: str) -> None:
    names = {str(number).encode() for number in range(20_000)}
    for protocol in (2, 3):
        pipeline = node.redis(protocol=protocol).pipeline(transaction=False)
        pipeline.sadd(key, *names).smembers(key).sismember(key, "7").sscan(key, match="1999?")
        pipeline.srem(key, "7").sismember(key, "7").scard(key).smembers(key)
        _, before, was_member, (cursor, found), removed, is_member, count, after = pipeline.execute()
        assert (set(before), set(after), count) == (names, names - {b"7"}, 19_999)
        assert (was_member, removed, is_member, cursor) == (1, 1, 0, 0)
        assert found == [b"1999%d" % digit for digit in range(10)]


def test_an_addition_past_the_limit_changes_nothing(ring: Ring, key: str) -> None:
    books = [f"/books/OL{number:040}M" for number in range(10_000)]
    assert patch(ring.nodes[0], key, {"add": books}).json["count"] == 10_000
    assert patch(ring.nodes[1], key, {"add": ["a", "x" * 10_000], "remove": books[:1]}).status == 413
    assert members(ring.nodes[2], key) == books
    redis = ring.nodes[2].redis()
    assert (redis.type(key), redis.scard(key)) == (b"set", 10_000)
    assert list(redis.scan_iter(key, _type="set")) == [key.encode()]


def test_sets_go_through_export_import_diff_and_the_feed(node: Node, key: str, tmp_path: Path) -> None:
    flags, backup = [f"--node={node.url}", f"--prefix={key}"], tmp_path / "backup.jsonl"
    cursor = node.http("GET", "/v1/changes").json["cursor"]
    patch(node, key, {"add": ["a"]})
    patch(node, f"{key}-n", {"increment": 2})
    run(RINGKEEP, "export", "--out", backup, *flags)
    seen: dict[str, object] = {}
    while len(seen) < 2:
        page = node.http("POST", "/v1/changes", {"cursor": cursor, "prefix": key, "wait": 5}).json
        cursor, seen = page["cursor"], seen | {it["key"]: it["value"] for it in page["changes"]}
    assert seen == {key: {"set_members": ["a"]}, f"{key}-n": "2"}

    def diff() -> int:
        return subprocess.run([str(RINGKEEP), "diff", str(backup), flags[0]], check=False).returncode

    assert diff() == 0
    # The very bytes in which that set is stored.
    node.http("PUT", f"/v1/keys/{key}", b"\x81\x41a")
    assert diff() != 0
    run(RINGKEEP, "import", backup, flags[0])
    assert (diff(), members(node, key)) == (0, ["a"])


def test_an_import_collects_the_books_of_each_isbn(node: Node, key: str) -> None:
    books = [{"id": f"book{number}", "isbn": [str(number % 3), "all"]} for number in range(30)]
    lines = "".join(json.dumps(book) + "\n" for book in books).encode()
    flags = ["--key-field=isbn", "--value-field=id", f"--key-prefix={key}/", f"--node={node.url}"]
    for _ in range(2):
        run(RINGKEEP, "import", "--collect", *flags, stdin=lines)
    assert members(node, f"{key}/1") == sorted(f"book{number}" for number in range(1, 30, 3))
    assert len(run(RINGKEEP, "get", f"{key}/all", flags[-1]).splitlines()) == 30


def test_counters_are_exact_and_sets_complete_through_kills_and_pauses(tmp_path: Path) -> None:
    editors, edits = 8, 25
    with dev_ring(tmp_path, 8, 5) as ring:
        ring.wait_until_sound(8)
        ids, pids = [node.http("GET", "/v1/status").json["id"] for node in ring.nodes], ring.pids()

        def settle(turn: int, key: str, body: object, name: str) -> Any:
            """Retries through one node after another, within the time for which a key is remembered."""
            give_up = time.monotonic() + 25
            while time.monotonic() < give_up:
                turn += 1
                try:
                    reply = patch(ring.nodes[turn % 8], key, body, idempotency_key=name)
                except OSError:
                    continue
                if reply.status == 200:
                    return reply.json
                assert reply.status in (503, 504), reply.body
                time.sleep(0.1)
            raise AssertionError(f"{name} was never settled")

        def edit(editor: int) -> list[tuple[int, int]]:
            answers = []
            for number in range(edits):
                name = f"{editor}-{number}"
                counted = settle(editor + number, "counter", {"increment": 1}, name)
                added = settle(editor + number, "set", {"add": [name]}, name)
                assert added["added"] == 1
                answers.append((counted["value"], added["count"]))
                time.sleep(0.4)
            return answers

        owners = [
            ring.nodes[0].http("GET", f"/v1/locate/{key}").json["owner"]["id"] for key in ("counter", "set")
        ]
        killed, paused = (ids.index(owner) for owner in owners)
        with ThreadPoolExecutor(editors) as pool:
            running = pool.map(edit, range(editors))
            for pid, action in ((paused, signal.SIGSTOP), (paused, signal.SIGCONT), (killed, signal.SIGKILL)):
                time.sleep(2.5)
                os.kill(pids[pid], action)
            answers = [answer for of_one in running for answer in of_one]
        for column in zip(*answers, strict=True):
            assert sorted(column) == list(range(1, editors * edits + 1))
        survivor = ring.nodes[(killed + 1) % 8]
        assert survivor.http("GET", "/v1/keys/counter").body == b"%d" % (editors * edits)
        assert len(members(survivor, "set")) == editors * edits
