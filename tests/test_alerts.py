"""The ring's figures, and the example rules that judge them."""

from harness import ROOT, run, wait_for
from lab import Lab


def test_the_rules_go_by_the_node_that_sees_most() -> None:
    assert b"SUCCESS" in run("promtool", "test", "rules", ROOT / "tests/alerts.yml")


def test_writes_that_a_port_refuses_count_among_the_rings_failures(lab: Lab) -> None:
    node, other = lab.form(3)[:2]
    node.http("GET", "/v1/status?probe=true")
    for _ in range(50):
        assert node.http("PUT", "/v1/keys/k", b"v", {"Ringkeep-Until": "1.1"}).status == 503
    wait_for(lambda: other.http("GET", "/v1/ring").json["failures_per_second"] > 0, "the failures", 5)
    assert other.http("GET", "/v1/ring").json["gets_per_second"] == 0, "a node's own probes are no requests"
