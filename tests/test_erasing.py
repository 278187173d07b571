"""Deleted values leave the nodes' files. Each test searches the files' bytes."""

import hashlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from harness import FAKETIME, READ_TOKEN, RINGKEEP, WRITE_TOKEN, Node, run, running, wait_for
from known_issue import known_issue, the_bug
from lab import Lab, cut, is_listening, is_sound

needs_faketime = pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
OTHERS = 20_000
TOKEN_FILES = [("token", "write"), ("read-token", "read")]


def copies(folder: Path, text: bytes) -> int:
    count = 0
    for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
        with suppress(FileNotFoundError):
            count += path.read_bytes().count(text)
    return count


def has_none(folder: Path, text: bytes) -> bool:
    """Twice, as a merge may move a value to a file that the first search has passed."""
    return copies(folder, text) == copies(folder, text) == 0


def load(node: Node, records: Iterable[tuple[str, str]]) -> None:
    lines = "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in records)
    run(RINGKEEP, "import", "--format=jsonl", f"--node={node.url}", stdin=lines.encode())


def load_catalog(node: Node) -> None:
    load(node, ((f"takedown/{n}", "UNLAWFUL" + os.urandom(250).hex()) for n in range(40)))
    load(node, ((f"/books/OL{n}M", f"LAWFUL {n} ".ljust(500, "x")) for n in range(OTHERS)))


def assert_catalog_is_whole(node: Node) -> None:
    lines = run(RINGKEEP, "export", "--prefix=/books/", f"--node={node.url}").splitlines()
    found = {record["key"]: record["value"] for record in map(json.loads, lines)}
    assert found == {f"/books/OL{n}M": f"LAWFUL {n} ".ljust(500, "x") for n in range(OTHERS)}


def set_clocks(lab: Lab, hours_ahead: int) -> None:
    """Of the wall, on every node, and with effect within a second."""
    draft, clock = lab.folder / "clock.new", lab.folder / "clock"
    draft.write_text(f"+{hours_ahead}h")
    draft.rename(clock)
    settings = [
        f"FAKETIME_TIMESTAMP_FILE={clock}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
    lab.environments = {index: [f"LD_PRELOAD={FAKETIME}", *settings] for index in range(8)}


def is_clean_since_start(data: Path) -> bool:
    """A new store's first cleaning would otherwise pass for a later one."""
    return b'"clean_as_of":0' not in (data / "store/manifest").read_bytes()


@needs_faketime
def test_a_quiet_ring_forgets_deleted_and_replaced_values_within_two_days_and_rewrites_no_table(
    lab: Lab,
) -> None:
    set_clocks(lab, 0)
    node = lab.form(3)[0]
    load_catalog(node)
    folders = [lab.folder / f"n{index}" for index in range(3)]
    wait_for(lambda: all(map(is_clean_since_start, folders)), "the first cleanings")
    wait_for(lambda: all(any(it.glob("store/*.table")) for it in folders), "the flush after a burst")
    for n in range(20):
        assert node.http("DELETE", f"/v1/keys/takedown/{n}").status == 204
        assert node.http("PUT", f"/v1/keys/takedown/{20 + n}", b"replaced").status == 204
    assert min(copies(folder, b"UNLAWFUL") for folder in folders) >= 40
    longest = [max(it.glob("store/*.table"), key=lambda table: table.stat().st_size) for it in folders]

    set_clocks(lab, 43)
    wait_for(lambda: all(has_none(folder, b"UNLAWFUL") for folder in folders), "the values to go")
    assert all(table.exists() for table in longest)
    # A start reads every row.
    lab.stop(2)
    lab.start(2)
    wait_for(lambda: lab.nodes[2].is_ready() and is_sound(node, 3), "the restarted node")
    assert_catalog_is_whole(node)
    assert not list(lab.folder.glob("n*/store.damaged"))


@needs_faketime
def test_a_node_that_returns_forgets_what_was_deleted_meanwhile_and_caches_none_of_it(lab: Lab) -> None:
    set_clocks(lab, 0)
    node, away = lab.form(3)[0], lab.folder / "n2"
    load_catalog(node)
    wait_for(lambda: is_clean_since_start(away), "the first cleaning")
    lab.stop(2)
    # On its return, most of what it has belongs elsewhere.
    for _ in range(4):
        lab.add()
    wait_for(lambda: is_sound(node, 6), "a ring without it")
    run(RINGKEEP, "delete", "--prefix=takedown/", "--yes", f"--node={node.url}")
    assert copies(away, b"UNLAWFUL") >= 40

    set_clocks(lab, 50)
    lab.start(2)
    wait_for(lambda: has_none(away, b"UNLAWFUL"), "the values to go", 180)
    wait_for(lambda: is_sound(node, 7), "a sound ring")
    assert_catalog_is_whole(node)


def command(node: Node, *words: object, token: str = "") -> subprocess.CompletedProcess[bytes]:
    line = [str(word) for word in (RINGKEEP, *words, f"--node={node.url}")]
    return subprocess.run(line, capture_output=True, timeout=120, env={**os.environ, "RINGKEEP_TOKEN": token})


def erase(node: Node, keys: Iterable[str], *flags: object, exit_code: int = 0) -> Any:
    done = command(node, "erase", "--json", *flags, *keys)
    assert done.returncode == exit_code, done
    return json.loads(done.stdout)


def hosts(holders: list[Any]) -> set[str]:
    return {holder.get("node", holder)["host"] for holder in holders}


TAKEDOWN = [f"takedown/{n}" for n in range(40)]


def test_erase_removes_just_its_keys_at_once_and_names_a_holder_that_is_away(lab: Lab) -> None:
    node = lab.form(3)[0]
    gateway = lab.add("--gateway")
    load(node, [("withdrawn", "MERELY DELETED")])
    load_catalog(node)
    wait_for(lambda: all(any(lab.folder.glob(f"n{n}/store/*.table")) for n in range(3)), "a flush")
    assert node.http("PUT", "/v1/keys/takedown/0", b"UNLAWFUL, and replaced" * 20_000).status == 204
    assert node.http("DELETE", "/v1/keys/withdrawn").status == 204

    def aged(entry: Node) -> Any:
        return entry.http("GET", "/v1/keys/takedown/1", None, {"Ringkeep-Max-Age": "3600"})

    wait_for(gateway.is_ready, "the gateway")
    wait_for(lambda: all("age" in aged(entry).headers for entry in (gateway, node)), "a cached answer")
    lab.processes[2].kill()

    report = erase(node, TAKEDOWN, exit_code=4)
    assert (hosts(report["done"]), hosts(report["away"])) == ({"h0", "h1"}, {"h2"})
    assert (report["unfinished"], report["others_done"]) == ([], 1)
    assert [copies(lab.folder / f"n{n}", b"UNLAWFUL") > 0 for n in range(4)] == [False, False, True, False]
    assert [aged(entry).status for entry in (gateway, node, lab.nodes[1])] == [404] * 3
    assert copies(lab.folder / "n0", b"MERELY DELETED") > 0

    lab.start(2)
    wait_for(lambda: is_sound(node, 3), "its return")
    said = command(gateway, "erase", *TAKEDOWN)
    assert (said.returncode, said.stdout.count(b"\ndone ")) == (0, 3), said
    assert copies(lab.folder, b"UNLAWFUL") == 0
    assert_catalog_is_whole(node)


def test_a_node_that_was_away_carries_the_order_out_though_the_others_have_restarted(lab: Lab) -> None:
    node, away = lab.form(3)[0], lab.folder / "n2"
    load(node, [("takedown/0", "UNLAWFUL"), ("kept", "LAWFUL AND KEPT")])
    wait_for(lambda: copies(away, b"UNLAWFUL") and copies(away, b"LAWFUL AND KEPT"), "node 2's copies")
    wait_for(lambda: is_clean_since_start(away), "the first cleaning")
    lab.stop(2)
    erase(node, ["takedown/0"], exit_code=4)
    for index in (0, 1):
        lab.stop(index)
    for index in range(3):
        lab.start(index)
    wait_for(lambda: has_none(away, b"UNLAWFUL"), "the missed order", 90)
    assert copies(away, b"LAWFUL AND KEPT") > 0


def test_erase_names_a_far_node_that_is_away_whatever_restarts_until_it_is_revoked(lab: Lab) -> None:
    node = lab.form(15)[0]
    ids = {index: int(it.http("GET", "/v1/status").json["id"], 16) for index, it in enumerate(lab.nodes)}
    key = int(hashlib.sha256(b"k").hexdigest()[:32], 16)
    far = max(range(1, 15), key=lambda index: (ids[index] - key) % 2**128)
    lab.stop(far)
    others = [index for index in ids if index != far]
    wait_for(lambda: is_sound(node, 14), "a ring without it")
    for index in others:
        lab.processes[index].kill()
    for index in others:
        lab.processes[index].wait()
        lab.start(index)
    wait_for(lambda: all(lab.nodes[it].is_ready() for it in others) and is_sound(node, 14), "the restarts")

    said = command(node, "erase", "k")
    lines = said.stdout.decode().splitlines()
    assert (said.returncode, lines[0]) == (
        4,
        "Deleted 1 key. Every node that answers is clean: 14, counting gateways.",
    )
    assert [line.split()[-1] for line in lines if line.startswith("away")] == [f"h{far}"]
    revoking = ["revoke", "node", f"{ids[far]:032x}", "--now", "--unseen", f"--data={lab.founder}"]
    assert command(node, *revoking).returncode == 0
    erase(node, ["k"])


def test_erase_tells_a_node_that_was_stopped_in_a_leave_from_one_that_has_left(lab: Lab) -> None:
    node = lab.form(5)[0]
    assert command(lab.nodes[4], "leave").returncode == 0
    lab.processes[4].wait(20)
    erase(node, ["k"])
    # A leave can't end while the others are paused, and a leaver is closed, as a node with a full disk is.
    lab.processes[1].send_signal(signal.SIGSTOP)
    lab.processes[2].send_signal(signal.SIGSTOP)
    assert lab.nodes[3].http("POST", "/v1/leave").status < 300
    lab.stop(3)
    lab.processes[1].send_signal(signal.SIGCONT)
    lab.processes[2].send_signal(signal.SIGCONT)
    wait_for(lambda: is_sound(node, 3), "a ring without it")
    assert hosts(erase(node, ["k"], exit_code=4)["away"]) == {"h3"}


def test_a_gateway_whose_peers_restart_behind_a_cut_is_named_or_has_no_value(
    lab: Lab,
) -> None:
    nodes, gateway = lab.form(3)[:3], lab.add("--gateway")
    assert nodes[0].http("PUT", "/v1/keys/k", b"UNLAWFUL").status == 201
    aged = {"Ringkeep-Max-Age": "3600"}
    wait_for(gateway.is_ready, "the gateway")
    wait_for(lambda: "age" in gateway.http("GET", "/v1/keys/k", None, aged).headers, "a cached answer")
    cut(lab, [gateway], nodes)
    for process in lab.processes[:3]:
        process.kill()
        process.wait()
    for index in range(3):
        lab.start(index)
    wait_for(lambda: all(node.is_ready() for node in nodes) and is_sound(nodes[0], 3), "the restarts")
    erased = command(nodes[0], "erase", "k").returncode
    assert (erased, gateway.http("GET", "/v1/keys/k", None, aged).status) == (0, 503) or erased == 4


def test_erase_says_of_a_key_that_is_written_meanwhile_that_its_replicas_hold_it(lab: Lab) -> None:
    node = lab.form(4)[0]
    assert node.http("PUT", "/v1/keys/k", b"UNLAWFUL").status == 201
    # The last rounds wait for a node that is silent.
    lab.add("--gateway")
    wait_for(lambda: lab.nodes[4].http("GET", "/v1/keys/k").status == 200, "the gateway")
    lab.processes[4].kill()
    with ThreadPoolExecutor() as pool:
        erasing = pool.submit(erase, node, ["k"], exit_code=4)
        wait_for(lambda: copies(lab.folder, b"UNLAWFUL") == 0, "the wiping")
        assert node.http("PUT", "/v1/keys/k", b"again").status == 201
        report = erasing.result()
    assert report["present"] == ["k"]
    assert [holder["problem"] for holder in report["unfinished"]] == 3 * [
        "holds a key that was written again"
    ]


def test_erase_reaches_former_members_caches(lab: Lab) -> None:
    node = lab.form(3)[0]
    load_catalog(node)
    for _ in range(5):
        lab.add()
    wait_for(lambda: is_sound(node, 8), "a larger ring")
    # They have yet to be moved to the cache's table, and then have been.
    early = erase(node, TAKEDOWN[:20])
    time.sleep(35)
    late = erase(node, TAKEDOWN[20:])
    assert min(sum(holder["cached"] for holder in report["done"]) for report in (early, late)) > 0
    assert copies(lab.folder, b"UNLAWFUL") == 0
    assert_catalog_is_whole(node)


def test_erase_reaches_a_damaged_store_and_leaves_its_other_records(lab: Lab) -> None:
    node, data = lab.form(3)[0], lab.folder / "n2"
    load_catalog(node)
    wait_for(lambda: any(data.glob("store/*.table")), "a flush")
    lab.stop(2)
    (data / "store/manifest").unlink()
    lab.start(2)
    wait_for(lambda: lab.nodes[2].is_ready() and is_sound(node, 3), "the repair")
    # One that the node would keep for good.
    (data / "store.damaged/salvaged").unlink()
    others = copies(data / "store.damaged", b"LAWFUL ")
    assert others >= OTHERS

    found = {holder["node"]["host"]: holder["in_damaged_stores"] for holder in erase(node, TAKEDOWN)["done"]}
    assert found["h2"] >= 40
    assert (copies(lab.folder, b"UNLAWFUL"), copies(data / "store.damaged", b"LAWFUL ")) == (0, others)


def recover_without_node_1(lab: Lab) -> Node:
    node, data = lab.form(3)[0], lab.folder / "n1"
    load(node, [("takedown/0", "UNLAWFUL"), ("kept", "A LAST COPY")])
    wait_for(lambda: copies(data, b"UNLAWFUL") and copies(data, b"A LAST COPY"), "node 1's copies")
    for index in (1, 2):
        lab.processes[index].kill()
    lab.add()
    lab.add()

    def has_recovered() -> bool:
        command(node, "recover", f"--data={lab.founder}", "--yes", "--gone=all")
        return is_sound(node, 3)

    wait_for(has_recovered, "the recovery")
    return node


def set_aside_after(lab: Lab, seconds: int) -> set[str]:
    """Node 1 returns, and runs for so long once it has set its records aside."""
    lab.processes[1] = lab.start(1)
    wait_for(lambda: lab.nodes[1].is_ready() and is_sound(lab.nodes[0], 4), "the node that missed it")
    wait_for(lambda: lab.nodes[1].http("GET", "/v1/status").json["has_set_aside"], "set-aside records")
    time.sleep(seconds)
    lab.stop(1)
    lines = run(RINGKEEP, "set-aside", f"--data={lab.folder / 'n1'}").splitlines()
    return {json.loads(line)["value"] for line in lines}


def test_neither_a_missed_order_nor_a_conditional_delete_removes_a_set_aside_record(lab: Lab) -> None:
    node = recover_without_node_1(lab)
    assert "h1" in hosts(erase(node, ["takedown/0"], exit_code=4)["away"])
    tag = node.http("GET", "/v1/keys/kept").headers["etag"]
    assert node.http("DELETE", "/v1/keys/kept", None, {"If-Match": tag}).status == 204
    assert set_aside_after(lab, 40) == {"UNLAWFUL", "A LAST COPY"}


@known_issue
def test_a_deleted_value_stays_set_aside(lab: Lab) -> None:
    assert recover_without_node_1(lab).http("DELETE", "/v1/keys/takedown/0").status == 204
    values = set_aside_after(lab, 5)
    with the_bug():
        assert "UNLAWFUL" not in values


def test_erase_reaches_records_that_a_recovery_set_aside(lab: Lab) -> None:
    node, data = recover_without_node_1(lab), lab.folder / "n1"
    lab.processes[1] = lab.start(1)
    wait_for(lambda: lab.nodes[1].is_ready() and is_sound(node, 4), "the node that missed it")
    wait_for(lambda: lab.nodes[1].http("GET", "/v1/status").json["has_set_aside"], "set-aside records")

    report = erase(node, ["takedown/0"], exit_code=4)
    assert {it["node"]["host"]: it["set_aside"] for it in report["done"]}["h1"] == 1
    # The one with no host stands for any that the recovery forgot.
    assert (hosts(report["away"]), copies(data, b"UNLAWFUL")) == ({"h2", ""}, 0)
    lab.stop(1)
    assert json.loads(run(RINGKEEP, "set-aside", f"--data={data}")) == {"key": "kept", "value": "A LAST COPY"}


def test_a_holder_whose_neighbours_all_lost_their_disks_keeps_erase_from_exiting_0(lab: Lab) -> None:
    node = lab.form(4)[0]
    holder = lab.nodes[3].http("GET", "/v1/status").json["id"]
    load(node, [(key, "UNLAWFUL") for key in TAKEDOWN])
    for index, process in enumerate(lab.processes):
        process.kill()
        process.wait()
        if index < 3:
            run("rm", "-r", lab.folder / f"n{index}/store")
    for index in range(3):
        lab.start(index, f"--join={lab.nodes[(index + 1) % 3].peer_addr}")
    wait_for(
        lambda: is_listening(node) and node.http("GET", "/v1/check").json.get("nodes") == 3, "a ring", 60
    )
    assert command(node, "recover", f"--data={lab.founder}", "--yes", "--gone=all").returncode == 0
    wait_for(lambda: is_sound(node, 3), "a sound ring", 60)

    (stand_in,) = erase(node, TAKEDOWN, exit_code=4)["away"]
    assert (
        f"revoke node {stand_in['id']} --now --unseen".encode() in command(node, "erase", TAKEDOWN[0]).stdout
    )
    for gone in (holder, stand_in["id"]):
        assert (
            command(node, "revoke", "node", gone, "--now", "--unseen", f"--data={lab.founder}").returncode
            == 0
        )
    assert erase(node, TAKEDOWN)["away"] == []


def test_only_a_token_that_may_do_anything_erases(lab: Lab) -> None:
    node = lab.form(3)[0]
    (lab.folder / "write").write_text(f"{WRITE_TOKEN}\na-confined-token prefix=takedown/\n")
    (lab.folder / "read").write_text(READ_TOKEN)
    locked = lab.add("--gateway", *(f"--{flag}-file={lab.folder / name}" for flag, name in TOKEN_FILES))
    lab.invitation = lab.folder / "read-only.invite"
    run(RINGKEEP, "invite", "--read-only", f"--data={lab.founder}", f"--out={lab.invitation}")
    read_only = lab.add("--gateway")
    wait_for(lambda: locked.is_ready() and read_only.is_ready(), "the gateways")
    load(node, [("takedown/0", "UNLAWFUL")])

    for entry, token in [(locked, ""), (locked, READ_TOKEN), (locked, "a-confined-token"), (read_only, "")]:
        assert command(entry, "erase", "takedown/0", token=token).returncode == 2
        sent = entry.http("POST", "/v1/erase", {"keys": ["gone"]}, {"Authorization": f"Bearer {token}"})
        assert sent.status == (403 if token or entry is read_only else 401)
    assert command(node, "erase", "takedown/0", "x" * 1025).returncode == 2
    assert command(node, "erase", "takedown/0", f"--archive={lab.folder / 'none'}").returncode == 2
    assert node.http("POST", "/v1/erase", {"keys": ["k"] * 65_537}).problem == (413, "too_large")
    # The route alone destroys no record.
    assert node.http("POST", "/v1/erase", {"keys": ["takedown/0"]}).json["present"] == ["takedown/0"]
    assert node.http("GET", "/v1/keys/takedown/0").body == b"UNLAWFUL"

    many = [*TAKEDOWN, *(f"absent/{n}" for n in range(260))]
    assert command(locked, "erase", *many, token=WRITE_TOKEN).returncode == 0
    assert copies(lab.folder, b"UNLAWFUL") == 0


def test_erase_scrubs_the_archive_of_a_running_follower(lab: Lab) -> None:
    node, archive, key = lab.form(3)[0], lab.folder / "changes", 'a "quoted","version": key'
    follow = [RINGKEEP, "follow", "--all", "--quiet", f"--out={archive}", f"--node={node.url}"]

    def history(name: str) -> list[Any]:
        return [
            json.loads(line)
            for line in command(node, "history", name, f"--archive={archive}").stdout.splitlines()
        ]

    def put(name: str, value: str) -> None:
        count = len(history(name))
        assert command(node, "put", name, value).returncode == 0
        wait_for(lambda: len(history(name)) > count, "the follower")

    with running(follow, lab.folder / "follow.log") as follower:
        for name, value in [(key, "UNLAWFUL\n1"), ("kept", "one"), (key, ""), (key, "UNLAWFUL 3")]:
            put(name, value)
        assert erase(node, [key], f"--archive={archive}")["archives"][0]["values"] == 3
        put("kept", "two")
        wait_for(lambda: len(history(key)) == 4, "the deletion")
        assert follower.poll() is None
    assert copies(lab.folder, b"UNLAWFUL") == 0
    assert [(line["revision"], "value" in line) for line in history(key)] == [
        (n, False) for n in (1, 2, 3, 4)
    ]
    assert [line["value"] for line in history("kept")] == ["one", "two"]

    assert erase(Node(1), ["kept"], f"--archive={archive}", "--archive-only") == {
        "archives": [{"folder": str(archive), "values": 2}]
    }
    assert node.http("GET", "/v1/keys/kept").body == b"two"
