import signal
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

from harness import ROOT, run, running, wait_for
from lab import Lab


def test_the_example_index_outlasts_a_spare_node_that_refuses_it(lab: Lab, tmp_path: Path) -> None:
    node, log = lab.form(3)[0], tmp_path / "search.log"
    search = [sys.executable, ROOT / "examples/search.py", tmp_path / "index.db"]

    def indexes(word: str) -> None:
        wait_for(lambda: node.http("PUT", f"/v1/keys/{word}", word.encode()).status < 300, "a put")
        wait_for(lambda: word.encode() in run(*search, "find", word), word, 60)

    with running([*search, "follow", node.url, f"{node.url}/no-feed"], log):
        indexes("before")
        for process in lab.processes[1:]:
            process.send_signal(signal.SIGSTOP)
        wait_for(lambda: "no-feed" in log.read_text(), "a turn to the spare", 60)
        for process in lab.processes[1:]:
            process.send_signal(signal.SIGCONT)
        indexes("after")


def test_a_search_of_the_example_index_takes_no_lock_that_its_follower_needs(tmp_path: Path) -> None:
    with closing(sqlite3.connect(tmp_path / "index.db")) as follower:
        follower.execute("BEGIN IMMEDIATE")
        assert run(sys.executable, ROOT / "examples/search.py", tmp_path / "index.db", "find", "x") == b""
