"""The Grafana dashboard's queries, on a real Prometheus that scrapes a real ring."""

import json
import re
from functools import partial
from pathlib import Path
from urllib.parse import urlencode

from harness import ROOT, Node, Ring, free_ports, running, wait_for
from lab import is_listening

DASHBOARD = json.loads((ROOT / "docs/dashboard.json").read_text())


def test_each_query_parses_and_finds_what_nodes_serve(small_ring: Ring, key: str, tmp_path: Path) -> None:
    server, nodes = Node(free_ports(1)), small_ring.nodes[:2]
    targets = [{"targets": [f"127.0.0.1:{node.http_port}" for node in nodes]}]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "docs/alerts.yml")],
        "scrape_configs": [{"job_name": "ringkeep", "params": {"ring": ["true"]}, "static_configs": targets}],
    }
    (tmp_path / "settings.yml").write_text(json.dumps(settings))
    flags = [f"--config.file={tmp_path / 'settings.yml'}", f"--storage.tsdb.path={tmp_path / 'data'}"]
    queries = [
        (it["expr"], it["legendFormat"]) for panel in DASHBOARD["panels"] for it in panel.get("targets", [])
    ]
    assert len(queries) > 20
    chooser = re.fullmatch(r"label_values\((.*), (\w+)\)", DASHBOARD["templating"]["list"][1]["query"])
    assert chooser
    queries.append((chooser[1], "{{" + chooser[2] + "}}"))

    def finds(query: str, legend: str) -> bool:
        nodes[0].http("PUT", f"/v1/keys/{key}", b"v")
        query = query.replace("$instance", ".*").replace("$__rate_interval", "1m")
        reply = server.http("GET", "/api/v1/query?" + urlencode({"query": query}))
        assert reply.status == 200, (query, reply.body)
        found = reply.json["data"]["result"]
        assert all(set(re.findall(r"{{(\w+)}}", legend)) <= set(it["metric"]) for it in found), query
        return bool(found)

    with running(
        ["prometheus", *flags, f"--web.listen-address=127.0.0.1:{server.http_port}"], tmp_path / "log"
    ):
        wait_for(lambda: is_listening(server) and server.http("GET", "/-/ready").status == 200, "Prometheus")
        for query, legend in queries:
            wait_for(partial(finds, query, legend), query, 60)
