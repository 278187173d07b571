"""Deleted values leave the nodes' files. Each test searches the files' bytes."""

import json
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import pytest
from harness import FAKETIME, RINGKEEP, Node, run, wait_for
from lab import Lab, is_sound

needs_faketime = pytest.mark.skipif(FAKETIME is None, reason="needs libfaketime")
OTHERS = 20_000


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
