"""The change feed: its route, `follow`, `history`, `revert`, and the example that keeps a search index."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Thread
from typing import Any

import pytest
from harness import FAKETIME, MIB, RINGKEEP, ROOT, Node, Ring, dev_ring, run, running, wait_for

TOKENS = {name: f"a-long-token-for-{name}" for name in ("editor", "vandal", "admin", "reader")}


def drain(nodes: list[Node], cursor: str, **options: object) -> tuple[list[Any], str]:
    """Each request goes through another node."""
    changes: list[Any] = []
    while True:
        nodes = [*nodes[1:], nodes[0]]
        reply = nodes[0].http("POST", "/v1/changes", {"cursor": cursor, **options}).json
        changes, cursor = changes + reply["changes"], reply["cursor"]
        if not (reply["changes"] or reply["reread"] or reply["lagging"]):
            return changes, cursor


def lines(output: bytes) -> list[Any]:
    return [json.loads(line) for line in output.splitlines()]


def test_a_delete_that_the_feed_repeats_keeps_its_version(node: Node, key: str) -> None:
    cursor = node.http("POST", "/v1/changes", {"prefix": key}).json["cursor"]

    def deletes() -> list[Any]:
        changes = node.http("POST", "/v1/changes", {"cursor": cursor, "prefix": key}).json["changes"]
        return [change for change in changes if change.get("deleted")]

    def delete_and_follow() -> Any:
        assert node.http("DELETE", f"/v1/keys/{key}").status < 500
        while not (found := deletes()):
            assert time.monotonic() < deadline, "the feed lacks the delete"
        return found[-1]

    deadline = time.monotonic() + 60
    assert node.http("PUT", f"/v1/keys/{key}", b"v").status == 201
    first, again = delete_and_follow(), delete_and_follow()
    assert again["revision"] > first["revision"] or again == first


def test_a_cursor_brings_each_later_change_once_through_any_node(ring: Ring, node: Node, key: str) -> None:
    node.http("PUT", f"/v1/keys/{key}/before", b"v")
    start = node.http("GET", f"/v1/changes?prefix={key}&wait=60").json
    assert (start["changes"], start["lagging"], start["reread"]) == ([], [], [])
    began, values = datetime.now(UTC), {f"{key}/{n}": "v" * n for n in [*range(20), MIB]}
    tags = {
        name: node.http("PUT", f"/v1/keys/{name}", value.encode()).headers["etag"]
        for name, value in values.items()
    }
    node.http("PUT", f"/v1/keys/other{key}", b"v")
    node.http("DELETE", f"/v1/keys/{key}/before")
    node.http("DELETE", f"/v1/keys/{key}/never")
    node.http("PUT", f"/v1/keys/{key}/1", b"refused", {"If-None-Match": "*"})

    changes, cursor = drain(ring.nodes, start["cursor"], prefix=key, limit=4)
    (deletion,) = [change for change in changes if "value" not in change]
    assert (deletion["key"], deletion["deleted"], deletion["revision"]) == (f"{key}/before", True, 2)
    puts = sorted((it["key"], it["value"], f'"{it["version"]}"') for it in changes if it is not deletion)
    assert puts == sorted((name, value, tags[name]) for name, value in values.items())
    ages = [(datetime.fromisoformat(change["time"]) - began).total_seconds() for change in changes]
    assert -1 < min(ages) <= max(ages) < (datetime.now(UTC) - began).total_seconds() + 1
    keys_alone, _ = drain([node], start["cursor"], prefix=key, values=False)
    assert len(keys_alone) == len(changes)
    assert not any("value" in change for change in keys_alone)

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(node.http, "GET", f"/v1/changes?prefix={key}&wait=80&cursor={cursor}")
        time.sleep(2)
        assert not waiting.done()
        node.http("PUT", f"/v1/keys/{key}/%FF", b"\xfe")
        assert [change["value"] for change in waiting.result(30).json["changes"]] == [{"base64": "/g=="}]


def test_a_cursor_that_is_damaged_or_another_rings_is_refused(node: Node, small_ring: Ring) -> None:
    cursor = node.http("GET", "/v1/changes").json["cursor"]
    flipped = cursor[:30] + ("A" if cursor[30] != "A" else "B") + cursor[31:]
    for damaged in ("", "now", cursor[:-4], cursor + "AAAA", flipped, "A" * 50_000):
        assert node.http("GET", f"/v1/changes?cursor={damaged}").problem == (400, "bad_cursor")
    assert small_ring.nodes[0].http("GET", f"/v1/changes?cursor={cursor}").problem == (400, "foreign_cursor")
    for query in ("limit=0", "limit=10001", "wait=-1", "wait=NaN", "wait=301", "since=1", "prefix=%FF"):
        assert node.http("GET", f"/v1/changes?{query}").problem == (400, "bad_request")


def test_an_archive_and_an_index_equal_an_export_after_kills_under_load(tmp_path: Path) -> None:
    folder, index, stop = tmp_path / "changes", tmp_path / "index.db", Event()

    def write(node: Node) -> None:
        while not stop.is_set():
            number = random.randrange(300)
            method, value = random.choice([("DELETE", None), *[("PUT", b"book %d" % time.time_ns())] * 3])
            node.http(method, f"/v1/keys/books/{number}", value)

    with dev_ring(tmp_path, nodes=5, replicas=3) as ring, ThreadPoolExecutor() as pool:
        urls, pids = [node.url for node in ring.nodes], ring.pids()
        follow = [RINGKEEP, "follow", "--node", ",".join(urls), "--out", folder, "--quiet"]
        search = [sys.executable, ROOT / "examples/search.py", index]
        run(*follow, "--once")
        writers = [pool.submit(write, node) for node in ring.nodes[2:]]
        try:
            for turn in range(12):
                with (
                    running(follow, tmp_path / "follow.log") as one,
                    running([*search, "follow", *urls], tmp_path / "search.log") as other,
                ):
                    time.sleep(random.uniform(0.2, 1))
                    if turn == 5:
                        os.kill(pids[0], signal.SIGKILL)
                    assert (one.poll(), other.poll()) == (None, None)
                    one.kill()
                    other.kill()
        finally:
            stop.set()
        assert [writer.result() for writer in writers] == [None] * 3
        wait_for(
            lambda: subprocess.run([*map(str, follow), "--once"], check=False).returncode == 0, "the rest"
        )
        exported = {it["key"]: it["value"] for it in lines(run(RINGKEEP, "export", "--node", urls[2]))}
        latest: dict[str, Any] = {}
        for change in lines(b"".join(path.read_bytes() for path in sorted(folder.glob("*.jsonl")))):
            earlier = latest.get(change["key"], {"revision": 0})
            assert change["revision"] > earlier["revision"] or change == earlier
            latest[change["key"]] = change
        assert {key: change["value"] for key, change in latest.items() if "value" in change} == exported
        assert len(exported) > 100

        key, value = exported.popitem()
        with running([*search, "follow", *urls], tmp_path / "search.log"):
            wait_for(lambda: set(lines(run(*search, "find", "book"))) == {key, *exported}, "the index")
            wait_for(lambda: lines(run(*search, "find", *value.split())) == [key], "the latest value")


@pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
@pytest.mark.parametrize("error", ["-1h", "+1h"])
def test_once_prints_a_whole_backlog_by_a_wrong_clock_and_ends_under_load(
    node: Node, key: str, tmp_path: Path, error: str
) -> None:
    follow = [str(RINGKEEP), "follow", f"--node={node.url}", f"--prefix={key}", f"--out={tmp_path}", "--once"]
    clock = ["env", f"LD_PRELOAD={FAKETIME}", f"FAKETIME={error}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    backlog, stop = {f"{key}/{number}" for number in range(60)}, Event()

    def write() -> None:
        while not stop.wait(0.005):
            node.http("PUT", f"/v1/keys/{key}/busy", b"v")

    run(*follow)
    for name in backlog:
        assert node.http("PUT", f"/v1/keys/{name}", b"v" * 200_000).status == 201
    with ThreadPoolExecutor() as pool, subprocess.Popen([*clock, *follow], stdout=subprocess.PIPE) as process:
        pool.submit(write)
        try:
            time.sleep(7)  # A reader that is slower than a lap.
            output, _ = process.communicate(timeout=90)
        finally:
            stop.set()
            process.kill()
    assert (process.returncode, backlog - {change["key"] for change in lines(output)}) == (0, set())


@pytest.fixture
def named(small_ring: Ring, tmp_path: Path) -> Iterator[Node]:
    """A gateway whose tokens have names."""
    writers = "".join(f"{TOKENS[name]} name={name}\n" for name in ("editor", "vandal", "admin"))
    (tmp_path / "write").write_text(writers)
    (tmp_path / "read").write_text(f"{TOKENS['reader']} prefix=mine/\n")
    flags = [f"--token-file={tmp_path / 'write'}", f"--read-token-file={tmp_path / 'read'}", "--gateway"]
    with small_ring.joined("named", *flags) as (node, _):
        wait_for(node.is_ready, "the gateway")
        yield node


def test_a_confined_token_follows_only_its_prefix(named: Node) -> None:
    token = {"Authorization": f"Bearer {TOKENS['reader']}"}
    assert named.http("POST", "/v1/changes", {"prefix": "mine/a"}, token).status == 200
    assert named.http("GET", "/v1/changes?prefix=mine", None, token).problem == (403, "confined")
    assert named.http("POST", "/v1/changes", {"cursor": "all"}, token).problem == (403, "confined")
    assert named.http("GET", "/v1/changes?prefix=mine/").status == 401


def test_revert_undoes_a_vandal_and_no_other_edit(named: Node, key: str, tmp_path: Path) -> None:
    def command(*words: object) -> subprocess.CompletedProcess[bytes]:
        environment = os.environ | {"RINGKEEP_NODE": named.url, "RINGKEEP_TOKEN": TOKENS["admin"]}
        return subprocess.run(
            [str(word) for word in (RINGKEEP, *words)],
            env=environment,
            capture_output=True,
            check=False,
            timeout=120,
        )

    def edit(writer: str, is_archived: bool = True, **values: str | None) -> None:
        token = {"Authorization": f"Bearer {TOKENS[writer]}"}
        for name, value in values.items():
            method, body = ("DELETE", None) if value is None else ("PUT", value.encode())
            assert named.http(method, f"/v1/keys/{key}/{name}", body, token).status < 300
        if is_archived:
            assert command("follow", "--prefix", key, "--out", tmp_path / "a", "--once").returncode == 0

    def records() -> dict[str, str]:
        exported = lines(command("export", "--prefix", key).stdout)
        return {record["key"].removeprefix(f"{key}/"): record["value"] for record in exported}

    edit("editor", older="unarchived")
    edit("editor", defaced="first", twice="good", erased="good", mended="good", hasty="good", late="good")
    edit("editor", defaced="good")
    edit("vandal", early="kept")
    time.sleep(0.5)
    since = datetime.now(UTC).isoformat()
    time.sleep(0.5)
    edit("editor", is_archived=False, hasty="missed")
    edit(
        "vandal", defaced="bad", twice="bad", erased=None, mended="bad", spam="bad", hasty="bad", older="bad"
    )
    edit("vandal", twice="worse", unseen="bad")
    edit("editor", mended="better")
    edit("editor", is_archived=False, unseen="better")
    edit("vandal", is_archived=False, late="bad")

    history = lines(command("history", f"{key}/defaced", "--archive", tmp_path / "a").stdout)
    expected = [("editor", "first"), ("editor", "good"), ("vandal", "bad")]
    assert [(state["writer"], state["value"]) for state in history] == expected
    assert command("history", "missing", "--archive", tmp_path / "a").returncode == 1

    before, revert = (
        records(),
        ["revert", "--archive", tmp_path / "a", "--prefix", key, "--writer", "vandal", "--since", since],
    )
    assert (len(lines(command(*revert, "--dry-run").stdout)), records()) == (6, before)
    reverted = command(*revert, "--json")
    assert (reverted.returncode, json.loads(reverted.stdout)["reverted"]) == (4, 6)
    doubts = [line.split(b'"')[1].decode() for line in reverted.stderr.splitlines() if b"missed" in line]
    # A node reads on for a follower that has just left, and so may have caught the hasty edit after all.
    hasty = lines(command("history", f"{key}/hasty", "--archive", tmp_path / "a").stdout)
    was_caught = "missed" in [state["value"] for state in hasty]
    assert sorted(doubts) == [f"{key}/hasty"] * (not was_caught) + [f"{key}/older"]
    good = dict.fromkeys(["defaced", "twice", "erased", "late"], "good")
    good["hasty"] = "missed" if was_caught else "good"
    after = good | {"mended": "better", "unseen": "better", "early": "kept", "older": "bad"}
    assert records() == after
    assert (json.loads(command(*revert, "--json").stdout)["reverted"], records()) == (0, after)


def signed(writer: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {TOKENS[writer]}"}


def as_admin(url: str, *words: str) -> subprocess.CompletedProcess[str]:
    environment = os.environ | {"RINGKEEP_NODE": url, "RINGKEEP_TOKEN": TOKENS["admin"]}
    return subprocess.run(
        [RINGKEEP, *words], env=environment, capture_output=True, text=True, check=False, timeout=120
    )


def test_revert_keeps_a_member_that_another_writer_added(named: Node, key: str, tmp_path: Path) -> None:
    def edit(writer: str, name: str, member: str, step: int) -> None:
        for kind, patch in (("set", {"add": [member]}), ("count", {"increment": step})):
            assert named.http("PATCH", f"/v1/keys/{key}/{name}-{kind}", patch, signed(writer)).status == 200

    def held(name: str) -> tuple[list[str], int]:
        members = named.http("GET", f"/v1/sets/{key}/{name}-set", None, signed("admin")).json["members"]
        return members, named.http("GET", f"/v1/keys/{key}/{name}-count", None, signed("admin")).json

    edit("editor", "shared", "first", 1)
    edit("editor", "calm", "first", 1)
    assert as_admin(named.url, "follow", f"--out={tmp_path / 'a'}", "--all", "--once").returncode == 0
    edit("editor", "shared", "second", 10)
    edit("vandal", "shared", "spam", 100)
    edit("vandal", "calm", "spam", 100)
    options = [f"--archive={tmp_path / 'a'}", f"--prefix={key}", "--writer=vandal", "--since=1h"]
    reverted = as_admin(named.url, "revert", *options)
    assert (held("shared"), held("calm")) == ((["first", "second", "spam"], 111), (["first"], 1))
    left = sorted(line.split('"')[1] for line in reverted.stderr.splitlines() if "left as it is" in line)
    assert (reverted.returncode, left) == (4, [f"{key}/shared-count", f"{key}/shared-set"])


def archived(node: Node, key: str, folder: Path) -> list[str]:
    """Archives what there is, and returns the command that reverts the vandal."""
    assert as_admin(node.url, "follow", f"--out={folder}", "--all", "--once").returncode == 0
    return ["revert", f"--archive={folder}", f"--prefix={key}", "--writer=vandal", "--since=1h"]


@pytest.mark.parametrize("is_followed", [True, False])
def test_a_second_revert_doubts_nothing_that_the_first_has_undone(
    named: Node, key: str, tmp_path: Path, is_followed: bool
) -> None:
    def add(writer: str, step: int) -> None:
        assert named.http("PATCH", f"/v1/keys/{key}", {"increment": step}, signed(writer)).status == 200
        if is_followed:
            archived(named, key, tmp_path / "a")

    add("editor", 5)
    revert = archived(named, key, tmp_path / "a")
    add("vandal", 100)
    assert [as_admin(named.url, *revert).returncode for _ in range(2)] == [0, 0]
    add("editor", 1)
    assert as_admin(named.url, *revert).returncode == 0
    assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).json == 6
    add("vandal", -1)
    add("editor", 1)
    assert as_admin(named.url, *revert).returncode == 4


def test_a_third_revert_doubts_neither_of_the_others(named: Node, key: str, tmp_path: Path) -> None:
    def add(writer: str, step: int) -> list[str]:
        assert named.http("PATCH", f"/v1/keys/{key}", {"increment": step}, signed(writer)).status == 200
        return archived(named, key, tmp_path / "a")

    add("editor", 5)
    for _ in range(3):
        revert = add("vandal", 100)
        assert as_admin(named.url, *revert).returncode == 0
        assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).json == 5
        archived(named, key, tmp_path / "a")
    assert as_admin(named.url, *revert).returncode == 0


def write_in_turn(node: Node, key: str, folder: Path, *writes: tuple[str, bytes | None]) -> list[str]:
    for writer, value in writes:
        assert node.http("PUT" if value else "DELETE", f"/v1/keys/{key}", value, signed(writer)).status < 300
        revert = archived(node, key, folder)
    return revert


@pytest.mark.parametrize("first", [b"spam", None])
@pytest.mark.parametrize("is_one_token", [True, False])
def test_revert_undoes_what_an_earlier_run_put_back(
    named: Node, key: str, tmp_path: Path, first: bytes | None, is_one_token: bool
) -> None:
    write_in_turn(named, key, tmp_path / "a", ("editor", b"good"), ("vandal", first))
    time.sleep(0.5)
    noticed = time.time()
    time.sleep(0.5)
    accomplice = "vandal" if is_one_token else "editor"
    revert = write_in_turn(named, key, tmp_path / "a", (accomplice, b"more spam"))
    too_little = [*revert[:3], f"--writer={accomplice}", f"--since={noticed}"]
    for command, held in ((too_little, first), (revert, b"good"), (revert, b"good")):
        assert as_admin(named.url, *command).returncode == 0
        reply = named.http("GET", f"/v1/keys/{key}", None, signed("admin"))
        assert (reply.body if reply.status == 200 else None) == held


def test_revert_names_a_value_of_the_writers_that_another_put_back(
    named: Node, key: str, tmp_path: Path
) -> None:
    writes = [("editor", b"good"), ("vandal", b"spam"), ("vandal", b"more"), ("admin", b"spam")]
    reverted = as_admin(named.url, *write_in_turn(named, key, tmp_path / "a", *writes))
    assert (reverted.returncode, "has put back a value" in reverted.stderr) == (4, True)
    assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).body == b"spam"


def test_revert_says_that_its_archive_follows_fewer_keys(named: Node, key: str, tmp_path: Path) -> None:
    follow = ["follow", f"--prefix={key}/books/", f"--out={tmp_path}", "--all", "--once"]
    assert as_admin(named.url, *follow).returncode == 0
    revert = ["revert", f"--archive={tmp_path}", "--writer=vandal", "--since=1h"]
    for flags, code in (([], 4), ([f"--prefix={key}"], 4), ([f"--prefix={key}/books/"], 0)):
        reverted = as_admin(named.url, *revert, *flags)
        assert (reverted.returncode, f"{key}/books/" in reverted.stderr) == (code, code == 4)


@pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
@pytest.mark.parametrize("offset", ["+2h", "-2h", "-1m"])
def test_revert_counts_no_age_by_a_wrong_clock(named: Node, key: str, tmp_path: Path, offset: str) -> None:
    revert = write_in_turn(named, key, tmp_path / "a", ("editor", b"good"), ("vandal", b"spam"))
    wrong = {"LD_PRELOAD": str(FAKETIME), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    environment = os.environ | wrong | {"RINGKEEP_NODE": named.url, "RINGKEEP_TOKEN": TOKENS["admin"]}
    reverted = subprocess.run([RINGKEEP, *revert], env=environment, capture_output=True, check=False)
    assert (reverted.returncode, b"this machine's clock" in reverted.stderr) == (2, True)
    assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).body == b"spam"


def without_sums(file: Path) -> bytes:
    return re.sub(rb',"sum":"\w+"}', b"}", file.read_bytes())


@pytest.mark.parametrize("damaged", [b"good", b"spam"])
@pytest.mark.parametrize("is_blanked", [False, True])
def test_a_damaged_line_is_named_and_costs_only_itself(
    named: Node, key: str, tmp_path: Path, damaged: bytes, is_blanked: bool
) -> None:
    archived(named, key, tmp_path / "a")
    for writer, values in (("editor", (b"good", b"fine")), ("vandal", (b"spam", b"junk"))):
        for name, value in zip((f"{key}/hit", f"{key}/spared"), values, strict=True):
            assert named.http("PUT", f"/v1/keys/{name}", value, signed(writer)).status < 300
        revert = archived(named, key, tmp_path / "a")
    (file,) = (tmp_path / "a").glob("changes-*")
    sound, flipped = file.read_bytes(), damaged.capitalize()
    assert damaged in sound
    spoil = (lambda it: b" " * len(it[0])) if is_blanked else (lambda it: it[0].replace(damaged, flipped))
    file.write_bytes(re.sub(b'.*"' + damaged + b'".*', spoil, sound))

    history = as_admin(named.url, "history", f"{key}/hit", f"--archive={tmp_path / 'a'}")
    shown = {change["value"].encode() for change in lines(history.stdout.encode())}
    assert (history.returncode, shown) == (4, {b"good", b"spam"} - {damaged})
    reverted = as_admin(named.url, *revert)
    assert reverted.returncode == 4
    assert all("is damaged at byte" in ran.stderr for ran in (history, reverted))
    held = [named.http("GET", f"/v1/keys/{key}/{it}", None, signed("admin")).body for it in ("hit", "spared")]
    assert held == [b"spam", b"fine"]


def test_revert_names_a_change_whose_time_is_in_doubt(named: Node, key: str, tmp_path: Path) -> None:
    revert = write_in_turn(named, key, tmp_path / "a", ("editor", b"good"), ("vandal", b"spam"))
    (file,) = (tmp_path / "a").glob("changes-*")
    cursor = json.loads(without_sums(tmp_path / "a/cursor.json"))
    # As a ring dates it whose clocks are two hours apart.
    doubted = without_sums(file).replace(b'"writer":"vandal"', b'"time_doubt":7200,"writer":"vandal"')
    cursor["end"]["offset"] = file.write_bytes(doubted)
    (tmp_path / "a/cursor.json").write_text(json.dumps(cursor))
    for since, code, held in (("0s", 4, b"spam"), ("1h", 4, b"spam"), ("3h", 0, b"good")):
        reverted = as_admin(named.url, *revert[:-1], f"--since={since}")
        assert (reverted.returncode, "clocks disagreed" in reverted.stderr) == (code, code == 4)
        assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).body == held


def test_revert_puts_back_an_edit_that_was_replaced_at_once(named: Node, key: str, tmp_path: Path) -> None:
    revert, keys = archived(named, key, tmp_path / "a"), [f"{key}/{number}" for number in range(3)]
    for name in keys:
        for writer in ("editor", "vandal"):
            assert named.http("PUT", f"/v1/keys/{name}", writer.encode(), signed(writer)).status < 300
    printed = lines(as_admin(named.url, "follow", f"--out={tmp_path / 'a'}", "--once").stdout.encode())
    assert not any(change.get("replaced") for change in printed)
    assert as_admin(named.url, *revert).returncode == 0
    assert {named.http("GET", f"/v1/keys/{name}", None, signed("admin")).body for name in keys} == {b"editor"}


def test_no_replaced_value_reaches_an_archive_after_its_erasure(key: str, tmp_path: Path) -> None:
    (tmp_path / "write").write_text("".join(f"{token} name={name}\n" for name, token in TOKENS.items()))
    with dev_ring(tmp_path, 1, 1, f"--token-file={tmp_path / 'write'}") as ring:
        (node,) = ring.nodes
        # In a new ring, an erasure outlasts the replaced values.
        assert as_admin(node.url, "erase", "another").returncode == 0
        archived(node, key, tmp_path / "a")
        assert node.http("PUT", f"/v1/keys/{key}", b"SECRET", signed("editor")).status < 300
        assert as_admin(node.url, "erase", key).returncode == 0
        archived(node, key, tmp_path / "a")
    archive = (tmp_path / "a/changes-000001.jsonl").read_text()
    assert (key in archive, "SECRET" in archive) == (True, False)


def test_revert_names_a_key_that_was_erased(named: Node, key: str, tmp_path: Path) -> None:
    revert = write_in_turn(named, key, tmp_path / "a", ("editor", b"good"), ("vandal", b"spam"))
    # In two steps, as the ring's part would name the gateways of earlier tests as away.
    assert named.http("DELETE", f"/v1/keys/{key}", None, signed("admin")).status < 300
    assert as_admin(named.url, "erase", key, f"--archive={tmp_path / 'a'}", "--archive-only").returncode == 0
    reverted = as_admin(named.url, *revert)
    assert (reverted.returncode, "it has been erased" in reverted.stderr) == (4, True)
    assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).status == 404


def test_revert_names_a_key_whose_value_it_never_saw(named: Node, key: str, tmp_path: Path) -> None:
    """No node keeps a replaced value, so the last archived one is all that can go back."""

    def put(writer: str, value: bytes) -> None:
        assert named.http("PUT", f"/v1/keys/{key}", value, signed(writer)).status < 300

    put("editor", b"archived")
    revert = archived(named, key, tmp_path / "a")
    put("editor", b"missed")
    put("vandal", b"bad")
    reverted = as_admin(named.url, *revert)
    assert (reverted.returncode, key in reverted.stderr) == (4, True)
    assert as_admin(named.url, "get", key).stdout == "archived"


def test_revert_undoes_no_later_getdel(named: Node, key: str, tmp_path: Path) -> None:
    named.http("PUT", f"/v1/keys/{key}", b"good", signed("editor"))
    revert = archived(named, key, tmp_path / "a")
    named.http("DELETE", f"/v1/keys/{key}", None, signed("vandal"))
    with closing(named.redis(password=TOKENS["editor"])) as client:
        assert client.getdel(key) is None
    assert as_admin(named.url, *revert).returncode == 0
    assert named.http("GET", f"/v1/keys/{key}", None, signed("admin")).status == 404


def members(node: Node, key: str) -> list[str]:
    return list(node.http("GET", f"/v1/sets/{key}", None, signed("admin")).json.get("members", []))


@pytest.mark.parametrize("is_archived", [True, False])
def test_an_edit_that_finds_its_work_done_is_not_undone_and_hides_no_vandal(
    named: Node, key: str, tmp_path: Path, is_archived: bool
) -> None:
    stories = {
        f"{key}/spam": ({"add": ["spam"]}, {"add": ["a"]}, ["a", "b", "spam"]),
        f"{key}/added": ({"add": ["c"]}, {"add": ["c"]}, ["a", "b", "c"]),
        f"{key}/removed": ({"remove": ["a"]}, {"remove": ["a"]}, ["b"]),
        f"{key}/gone": ({"remove": ["a", "b"]}, {"remove": ["a"]}, []),
        f"{key}/emptied": ({"remove": ["a"]}, {"remove": ["b"]}, []),
    }
    for name in stories:
        named.http("PATCH", f"/v1/keys/{name}", {"add": ["a", "b"]}, signed("editor"))
    revert = archived(named, key, tmp_path / "a")
    for name, (vandals, _, _) in stories.items():
        named.http("PATCH", f"/v1/keys/{name}", vandals, signed("vandal"))
        if is_archived:
            archived(named, key, tmp_path / "a")
        named.http("PATCH", f"/v1/keys/{name}", stories[name][1], signed("editor"))
    reverted = as_admin(named.url, *revert)
    assert [members(named, name) for name in stories] == [left for _, _, left in stories.values()]
    assert (reverted.returncode, [name for name in stories if f'"{name}"' not in reverted.stderr]) == (4, [])
    assert "5 in doubt" in reverted.stderr


def test_a_reverts_plan_undoes_no_removal_that_found_its_work_done(
    named: Node, key: str, tmp_path: Path
) -> None:
    removed = {f"{key}/one": ["a"], f"{key}/all": ["a", "b"]}
    for name in removed:
        named.http("PATCH", f"/v1/keys/{name}", {"add": ["a", "b"]}, signed("editor"))
    revert = archived(named, key, tmp_path / "a")
    for name, gone in removed.items():
        named.http("PATCH", f"/v1/keys/{name}", {"remove": gone}, signed("vandal"))
    (tmp_path / "plan").write_text(as_admin(named.url, *revert, "--dry-run").stdout)
    for name in removed:
        assert (
            named.http("PATCH", f"/v1/keys/{name}", {"remove": ["a"]}, signed("editor")).json["removed"] == 0
        )
    imported = as_admin(named.url, "import", str(tmp_path / "plan"), "--json")
    assert [members(named, name) for name in removed] == [["b"], []]
    assert (imported.returncode, json.loads(imported.stdout)["outdated"]) == (4, 2)


@pytest.mark.parametrize("is_named", [True, False])
@pytest.mark.parametrize("edit", [None, {"remove": ["a"]}], ids=["delete", "removal"])
def test_an_undo_file_spares_a_write_that_its_writer_repeats(
    named: Node, small_ring: Ring, tmp_path: Path, is_named: bool, edit: dict[str, list[str]] | None
) -> None:
    key = f"repeated/{is_named}/{bool(edit)}"
    node, headers = (named, signed("editor")) if is_named else (small_ring.nodes[0], {})
    method, path, backup = "PATCH" if edit else "DELETE", f"/v1/keys/{key}", str(tmp_path / "backup")
    assert node.http("PATCH", path, {"add": ["a", "b"]}, headers).status == 200
    as_admin(named.url, "export", "--prefix", key, "--out", backup).check_returncode()
    assert node.http(method, path, edit, headers).status in (200, 204)
    undo = as_admin(named.url, "diff", backup, "--undo").stdout
    assert json.loads(undo)["key"] == key
    assert node.http(method, path, edit, headers).status in (200, 204)
    (tmp_path / "undo").write_text(undo)
    assert as_admin(named.url, "import", str(tmp_path / "undo")).returncode == 4
    assert "a" not in members(named, key)
    (tmp_path / "undo").write_text(as_admin(named.url, "diff", backup, "--undo").stdout)
    assert as_admin(named.url, "import", str(tmp_path / "undo")).returncode == 0
    assert members(named, key) == ["a", "b"]


def test_a_revision_counts_each_command_of_a_pipeline(node: Node, key: str) -> None:
    cursor = node.http("GET", "/v1/changes").json["cursor"]
    with closing(node.redis()) as client:
        pipeline = client.pipeline(transaction=False)
        for number in range(50):
            pipeline.set(f"{key}/put", number).incr(f"{key}/count")
        pipeline.execute()
    changes, _ = drain([node], cursor, prefix=key)
    assert {it["key"]: it["revision"] for it in changes} == {f"{key}/put": 50, f"{key}/count": 50}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_revert_undoes_no_delete_of_a_forgotten_key(key: str, tmp_path: Path) -> None:
    disk, tokens = tmp_path / "disk", tmp_path / "write"
    disk.mkdir()
    tokens.write_text("".join(f"{token} name={name}\n" for name, token in TOKENS.items()))
    run("mount", "-t", "tmpfs", "-o", "size=400M,mode=700", "tmpfs", disk)
    try:
        with dev_ring(disk, 1, 1, f"--token-file={tokens}") as ring:
            (node,) = ring.nodes
            node.http("PUT", f"/v1/keys/{key}", b"good", signed("editor"))
            archived(node, key, tmp_path / "a")
            node.http("DELETE", f"/v1/keys/{key}", None, signed("vandal"))
            revert = archived(node, key, tmp_path / "a")
            (disk / "junk").write_bytes(bytes(shutil.disk_usage(disk).free - MIB))

            def is_forgotten() -> bool:
                archived(node, key, tmp_path / "a")
                return not node.http("GET", "/v1/changes?cursor=all", None, signed("admin")).json["changes"]

            wait_for(is_forgotten, "the full disk to forget the key", 180)
            (disk / "junk").unlink()
            wait_for(lambda: node.http("PUT", "/v1/keys/room", b"v", signed("editor")).status < 300, "room")
            assert node.http("DELETE", f"/v1/keys/{key}", None, signed("editor")).status < 300
            reverted = as_admin(node.url, *revert)
            assert node.http("GET", f"/v1/keys/{key}", None, signed("admin")).status == 404
            assert (reverted.returncode, f'"{key}" is left missing' in reverted.stderr) == (4, True)
    finally:
        run("umount", "--lazy", disk)


def test_revert_leaves_a_key_that_is_written_and_deleted_while_it_runs(
    named: Node, key: str, tmp_path: Path
) -> None:
    def write(writer: str, name: str, value: bytes | None) -> None:
        method = "PUT" if value else "DELETE"
        assert named.http(method, f"/v1/keys/{key}/{name}", value, signed(writer)).status < 300

    class Proxy(BaseHTTPRequestHandler):
        """Lets the editor in between the plan and its writes."""

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.startswith("/v1/batch/put"):
                write("editor", "raced", b"new")
                write("editor", "raced", None)
            reply = named.http(self.command, self.path, body, dict(self.headers))
            self.send_response_only(reply.status)
            for name, value in reply.headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.body)

        def do_GET(self) -> None:
            self.do_POST()

    for writer, value in (("editor", b"good"), ("vandal", None)):
        write(writer, "raced", value)
        write(writer, "calm", value)
        follow = ["follow", f"--prefix={key}", f"--out={tmp_path / 'a'}", "--all", "--once"]
        assert as_admin(named.url, *follow).returncode == 0
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        Thread(target=proxy.serve_forever, daemon=True).start()
        options = [f"--archive={tmp_path / 'a'}", f"--prefix={key}", "--writer=vandal", "--since=1h"]
        reverted = as_admin(f"http://127.0.0.1:{proxy.server_port}", "revert", *options)
        proxy.shutdown()
    found = [named.http("GET", f"/v1/keys/{key}/{name}", None, signed("admin")) for name in ("calm", "raced")]
    assert ([reply.status for reply in found], reverted.returncode) == ([200, 404], 4), reverted.stderr
    assert f'"{key}/raced" is left missing' in reverted.stderr
