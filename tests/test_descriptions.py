"""Holds the server to its OpenAPI description, and the example alerts to its metrics."""

import re
from pathlib import Path

import jsonschema
import openapi_spec_validator
from harness import ROOT, Node, Ring, dev_ring, wait_for
from prometheus_client.parser import text_string_to_metric_families


def test_the_description_has_every_route(node: Node) -> None:
    description = node.http("GET", "/openapi.json").json
    openapi_spec_validator.validate(description)
    router = (ROOT / "crates/api/src/http/mod.rs").read_text()
    routes = {path.replace("*", "") for path in re.findall(r'\.route\("([^"]*[^/])"', router)}
    assert routes | {"/v1/keys/{key}", "/healthz", "/readyz"} == set(description["paths"])
    for template, operations in description["paths"].items():
        allowed = node.http("TRACE", template.replace("{", "").replace("}", "")).headers["allow"]
        assert set(allowed.lower().split(",")) - {"head"} == set(operations), template


def test_every_operation_answers_as_described(tmp_path: Path) -> None:
    with dev_ring(tmp_path, nodes=4, replicas=3) as ring:
        node = ring.nodes[0]
        description = node.http("GET", "/openapi.json").json
        for schema in description["components"]["schemas"].values():
            if "properties" in schema:
                schema["additionalProperties"] = False
        untried = {(method, path) for path, methods in description["paths"].items() for method in methods}

        def conforms(value: object, content: dict[str, dict[str, object]]) -> None:
            jsonschema.validate(value, content["schema"] | {"components": description["components"]})

        def expect(status: int, request: str, body: object = None, **headers: str) -> None:
            method, target = request.split()
            template = target.split("?")[0]
            untried.discard((method, template))
            operation = description["paths"][template][method]
            if isinstance(body, dict):
                conforms(body, operation["requestBody"]["content"]["application/json"])
            sent = {name.replace("_", "-"): value for name, value in headers.items()}
            reply = node.http(method.upper(), target.format(key="a/b", id=node_id), body, sent)
            assert reply.status == status, request
            described = operation["responses"][str(status)]
            assert all(name in reply.headers for name in described.get("headers", {})), request
            assert bool(reply.body) == ("content" in described), request
            if reply.body:
                content = described["content"][reply.headers.get_content_type()]
                if "json" in reply.headers.get_content_type():
                    conforms(reply.json, content)

        node_id = ring.nodes[1].http("GET", "/v1/status").json["id"]
        binary = {"base64": "/w=="}
        expect(404, "get /v1/keys/{key}")
        expect(201, "put /v1/keys/{key}", b"v")
        expect(204, "put /v1/keys/{key}", b"v")
        expect(412, "put /v1/keys/{key}", b"v", if_none_match="*")
        expect(415, "put /v1/keys/{key}", b"v", content_encoding="gzip")
        expect(200, "get /v1/keys/{key}")
        expect(304, "get /v1/keys/{key}", if_none_match="*")
        expect(412, "delete /v1/keys/{key}", if_match='"old"')
        expect(409, "patch /v1/keys/{key}", {"increment": 1})
        expect(409, "get /v1/sets/{key}")
        expect(204, "delete /v1/keys/{key}")
        expect(200, "patch /v1/keys/{key}", {"add": ["a", binary]})
        expect(200, "get /v1/sets/{key}?limit=1")
        expect(409, "get /v1/keys/{key}")
        expect(200, "post /v1/batch/patch", {"records": [{"key": "n", "patch": {"increment": 1}}]})
        expect(200, "post /v1/batch/put", {"records": [{"key": binary, "value": "v", "if_absent": True}] * 2})
        expect(200, "get /v1/changes?cursor=all")
        expect(200, "post /v1/changes", {"cursor": "all", "prefix": binary, "values": False})
        expect(400, "get /v1/changes?cursor=x")
        expect(200, "post /v1/batch/get", {"keys": [binary, "missing"]})
        expect(200, "post /v1/list", {"prefix": binary, "values": True, "known": {"base64": "AAAA"}})
        expect(400, "post /v1/list", {"known": "ab"})
        expect(200, "post /v1/batch/delete", {"records": [{"key": "a", "if_version": "0"}, {"key": "b"}]})
        key_id = "a8100ae6aa1940d0b663bb31cd466142"
        expect(200, f"get /v1/keys?values=true&cursor={key_id}")
        expect(400, "get /v1/keys?limit=0")
        expect(200, "get /v1/locate/{key}?route=fingers")
        for path in ("ids/{id}", "status", "peers", "peers/{id}/status", "check", "ring", "notices"):
            expect(200, f"get /v1/{path}")
        for path in ("v1/invitations", "v1/token", "metrics", "healthz", "readyz"):
            expect(200, f"get /{path}")
        expect(200, "post /v1/erase", {"keys": [binary, "n"]})
        expect(403, "post /v1/recover", {"first": node_id, "last": node_id, "order": binary})
        expect(403, "post /v1/announce", {"order": binary})
        expect(202, "post /v1/leave")
        assert not untried

        node = ring.nodes[1]
        wait_for(lambda: node.http("GET", "/v1/check").json["nodes"] == 3, "the node to leave")
        Ring(tmp_path, [node], ring.pid).wait_until_sound(3)
        expect(409, "post /v1/leave")


def samples(node: Node, query: str = "") -> dict[tuple[str, ...], float]:
    families = text_string_to_metric_families(node.http("GET", f"/metrics{query}").body.decode())
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


def test_metrics_count_both_ports(node: Node, key: str) -> None:
    before = samples(node)
    node.http("PUT", f"/v1/keys/{key}", b"v")
    node.redis().mget(key, key, "other")
    after = samples(node)
    for series, growth in [
        (("ringkeep_requests_total", "put", "ok"), 1),
        (("ringkeep_requests_total", "get", "ok"), 3),
        (("ringkeep_request_seconds_bucket", "get", "+Inf"), 3),
    ]:
        assert after[series] - before[series] == growth
    assert (after["ringkeep_ready",], after["ringkeep_replicas",]) == (1, 3)


def test_alerts_and_docs_name_real_metrics(node: Node) -> None:
    real = {re.sub("_(bucket|sum|count)$", "", series[0]) for series in samples(node, "?ring=true")}
    real.add("ringkeep_ring_zones")  # This ring has no labels.
    alerted = set(re.findall(r"ringkeep_\w+", (ROOT / "docs/alerts.yml").read_text()))
    assert alerted
    assert alerted <= real
    assert set(re.findall(r"ringkeep_\w+", (ROOT / "docs/monitoring.md").read_text())) == real
