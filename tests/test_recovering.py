"""`recover` refuses where a range may still be served, or the node that it asks can't see enough."""

import json
import subprocess
import threading
import zlib
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from harness import RINGKEEP, Node, wait_for
from lab import Lab, cut, is_listening


def recover(lab: Lab, url: str, *flags: str) -> subprocess.CompletedProcess[bytes]:
    line = [str(RINGKEEP), "recover", f"--data={lab.founder}", f"--node={url}", "--yes", *flags]
    return subprocess.run(line, check=False, capture_output=True, timeout=120)


def assert_is_refused(lab: Lab, node: Node, *flags: str) -> None:
    ran = recover(lab, node.url, *flags)
    assert (ran.returncode, b"behind a cut may still serve" in ran.stderr) == (2, True), ran


def test_members_that_are_only_cut_off_from_the_larger_side_keep_their_range(lab: Lab) -> None:
    nodes = sorted(lab.form(5), key=lambda node: str(node.http("GET", "/v1/status").json["id"]))
    ids = [node.http("GET", "/v1/status").json["id"][:8] for node in nodes]
    # Two neighbours are a quorum of two ranges.
    cut(lab, nodes[:2], nodes[2:])

    def has_lost_ranges() -> bool:
        check = nodes[2].http("GET", "/v1/check").json
        return check.get("nodes") == 3 and len(check["no_quorum"]) == 2

    wait_for(has_lost_ranges, "the larger side to see the cut", 30)
    assert_is_refused(lab, nodes[2])
    assert_is_refused(lab, nodes[2], f"--gone={ids[0]}")
    for node in nodes[:2]:
        lab.processes[lab.nodes.index(node)].kill()
    ran = recover(lab, nodes[2].url, f"--gone={ids[0]},{ids[1]}", "--doubtful=keep")
    assert ran.returncode == 0, ran


def test_a_cut_off_third_is_refused_a_recovery(tmp_path: Path) -> None:
    with ExitStack() as stack:
        lab = Lab(tmp_path, stack, replicas=7)
        nodes = lab.form(7)
        assert nodes[0].http("PUT", "/v1/keys/k", b"old").status == 201
        cut(lab, nodes[:3], nodes[3:])
        wait_for(lambda: nodes[3].http("PUT", "/v1/keys/k", b"new").status == 204, "a put on the larger side")

        def has_no_quorum() -> bool:
            check = nodes[0].http("GET", "/v1/check").json
            return check.get("nodes") == 3 and len(check["no_quorum"]) == 7

        wait_for(has_no_quorum, "the smaller side to see the cut")
        assert_is_refused(lab, nodes[0])


def test_a_cut_off_node_is_refused_a_recovery_beside_newcomers(lab: Lab) -> None:
    node = lab.form(3)[0]
    for process in lab.processes[1:]:
        process.kill()
    lab.add()
    lab.add()
    wait_for(lambda: node.http("GET", "/v1/check").json.get("nodes") == 3, "the newcomers")
    assert_is_refused(lab, node)


def test_names_are_not_enough_where_the_only_survivor_has_been_off(lab: Lab) -> None:
    node, *others = lab.form(3)
    names = ",".join(it.http("GET", "/v1/status").json["id"] for it in others)
    for process in lab.processes:
        process.kill()
        process.wait()
    lab.start(0)
    wait_for(lambda: is_listening(node), "the survivor", 30)
    lab.add()
    lab.add()
    wait_for(lambda: node.http("GET", "/v1/check").json.get("nodes") == 3, "the newcomers", 30)
    assert_is_refused(lab, node, f"--gone={names}")


def test_newcomers_make_no_side_the_larger(lab: Lab) -> None:
    node = lab.form(5)[0]
    ids = [int(it.http("GET", "/v1/status").json["id"], 16) for it in lab.nodes]
    # The founder and its successor keep a quorum of two ranges.
    for index in sorted(range(5), key=lambda index: (ids[index] - ids[0]) % 2**128)[2:]:
        lab.processes[index].kill()
    lab.add()
    lab.add()
    wait_for(lambda: node.http("GET", "/v1/check").json.get("nodes") == 4, "the newcomers")
    assert_is_refused(lab, node)


def test_an_old_nodes_walk_is_refused_a_recovery(lab: Lab) -> None:
    desk = lab.form(5)[0]
    for process in lab.processes[3:]:
        process.kill()
    wait_for(lambda: len(desk.http("GET", "/v1/check").json.get("no_quorum", [])) > 0, "a lost range")

    class AsOldNode(BaseHTTPRequestHandler):
        """Release 0.5.0 says nothing of caches."""

        def do_GET(self) -> None:
            answer = desk.http("GET", self.path).json
            for lost in answer.get("no_quorum", []):
                del lost["cached"], lost["must_upgrade"]
            body = json.dumps(answer).encode()
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header(
                "Ringkeep-Receipt", f"{self.headers['Ringkeep-Request-Id']} 200 {zlib.crc32(body):08x}"
            )
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), AsOldNode) as old:
        threading.Thread(target=old.serve_forever, daemon=True).start()
        ran = recover(lab, f"http://127.0.0.1:{old.server_port}")
        old.shutdown()
    assert ran.returncode == 4, ran
    assert b"has no quorum" in ran.stdout
    assert b"upgrade    the --node" in ran.stdout
