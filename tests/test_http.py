import base64
import hashlib
import os
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest
from harness import MIB, Node, Ring, run


def test_curl_round_trips_through_different_nodes(ring: Ring, key: str, tmp_path: Path) -> None:
    first, second, third = (f"{node.url}/v1/keys/{key}" for node in ring.nodes[:3])
    value = os.urandom(MIB)

    def status(*words: str, stdin: bytes = b"") -> int:
        return int(run("curl", "-sS", "-o", tmp_path / "body", "-w", "%{http_code}", *words, stdin=stdin))

    assert status("-X", "PUT", "--data-binary", "@-", first, stdin=value) == 201
    assert run("curl", "-sS", second) == value
    assert status("-T", "-", second, stdin=b"chunked") == 204
    assert status("-T", "-", second, stdin=value + b"x") == 413
    assert status("-X", "PUT", "--data-binary", "@-", first, stdin=value * 3) == 413
    assert run("curl", "-sS", third) == b"chunked"
    assert [status("-X", "DELETE", third), status("-X", "DELETE", third), status(first)] == [204, 204, 404]


@pytest.mark.parametrize(
    "raw", [b"a/b//c/", b".", b"../x", b"a+b c?#%", "Война".encode(), b"\0\xff\r\n", b"\xfe" * 1024]
)
def test_a_key_is_the_same_bytes_on_both_ports(node: Node, raw: bytes) -> None:
    assert node.http("PUT", f"/v1/keys/{quote(raw)}", raw).status == 201
    assert node.redis().get(raw) == raw
    located = node.http("GET", f"/v1/locate/{quote(raw, safe='')}?route=fingers").json
    assert located["key_id"] == hashlib.sha256(raw).hexdigest()[:32]
    assert located["owner"] in located["replicas"]


def test_an_empty_value_is_not_a_missing_key(node: Node, key: str) -> None:
    assert node.http("GET", f"/v1/keys/{key}").problem == (404, "no_such_key")
    node.http("PUT", f"/v1/keys/{key}", b"")
    reply = node.http("GET", f"/v1/keys/{key}")
    assert (reply.status, reply.body) == (200, b"")


def test_head_gives_the_headers_of_get(node: Node, key: str) -> None:
    etag = node.http("PUT", f"/v1/keys/{key}", b"12345").headers["etag"]
    reply = node.http("HEAD", f"/v1/keys/{key}")
    assert (reply.status, reply.headers["etag"], reply.headers["content-length"]) == (200, etag, "5")


@pytest.mark.parametrize(
    ("method", "path", "body", "expected"),
    [
        ("GET", "/v1/keys/" + "k" * 1025, None, (414, "key_length")),
        ("PUT", "/v1/keys/", b"v", (400, "key_length")),
        ("PUT", "/v1/keys/100%", b"v", (400, "bad_request")),
        ("PUT", "/v1/keys/what?now", b"v", (400, "bad_request")),
        ("PUT", "/v1/keys/big", b"v" * (MIB + 1), (413, "too_large")),
        ("POST", "/v1/keys/k", b"v", (405, "bad_method")),
        ("GET", "/v2/keys/k", None, (404, "no_such_route")),
        ("GET", "/v1/keys?cursor=8", None, (400, "bad_request")),
        ("GET", "/v1/keys?limit=0", None, (400, "bad_request")),
        ("GET", f"/v1/keys?cursor={'f' * 32}&last={'0' * 32}", None, (400, "bad_request")),
        ("GET", "/v1/locate/k?route=scenic", None, (400, "bad_request")),
        ("GET", f"/v1/peers/{'0' * 32}/status", None, (404, "no_such_node")),
        ("POST", "/v1/batch/get", b"[" * 100_000, (400, "bad_request")),
        ("POST", "/v1/batch/get", {"keys": ["k"] * 1001}, (413, "too_large")),
        ("POST", "/v1/batch/put", {"records": [{"key": "k", "value": "", "if": 1}]}, (400, "bad_request")),
        ("POST", "/v1/recover", {"first": "0" * 32, "last": "f" * 32, "order": "please"}, (403, "bad_order")),
        ("POST", "/v1/announce", {"order": "please"}, (403, "bad_order")),
    ],
    ids=lambda value: str(value)[:24],
)
def test_bad_requests_are_named(node: Node, method: str, path: str, body: object, expected: object) -> None:
    assert node.http(method, path, body).problem == expected


@pytest.mark.parametrize(
    ("header", "template", "on_get", "on_write", "on_missing"),
    [
        ("If-Match", "{tag}", 200, 204, 412),
        ("If-Match", '"a,b", {tag}', 200, 204, 412),
        ("If-Match", "*", 200, 204, 412),
        ("If-Match", "W/{tag}", 412, 412, 412),
        ("If-Match", "{stale}", 412, 412, 412),
        ("If-Match", "unquoted", 400, 400, 400),
        ("If-None-Match", "*", 304, 412, 201),
        ("If-None-Match", "{stale}, W/{tag}", 304, 412, 201),
        ("If-None-Match", "{stale}", 200, 204, 201),
    ],
)
def test_conditions(
    node: Node, key: str, header: str, template: str, on_get: int, on_write: int, on_missing: int
) -> None:
    path = f"/v1/keys/{key}"
    for method, expected in [("GET", on_get), ("PUT", on_write), ("DELETE", on_write)]:
        stale, tag = (node.http("PUT", path, b"same").headers["etag"] for _ in range(2))
        condition = {header: template.format(stale=stale, tag=tag)}
        assert node.http(method, path, b"new" if method == "PUT" else None, condition).status == expected
        assert (node.http("GET", path).headers["etag"] == tag) == (expected != 204)
    assert node.http("PUT", f"{path}-missing", b"new", condition).status == on_missing


def test_batches_give_each_item_its_outcome(node: Node, key: str) -> None:
    binary = {"base64": base64.b64encode(key.encode() + b"\xff").decode()}
    version = node.http("PUT", f"/v1/keys/{key}", b"0").headers["etag"].strip('"')
    records = [
        {"key": key, "value": "1", "if_version": version},
        {"key": key, "value": "2", "if_version": version},
        {"key": key, "value": "3", "if_absent": True},
        {"key": binary, "value": binary},
        {"key": "k" * 1025, "value": ""},
        {"key": "big", "value": "v" * (MIB + 1)},
    ]
    put = node.http("POST", "/v1/batch/put", {"records": records}).json["results"]
    assert [outcome["status"] for outcome in put] == [204, 412, 412, 201, 414, 413]
    got = node.http("POST", "/v1/batch/get", {"keys": [key, binary, f"{key}-missing"]}).json["results"]
    assert got[:2] == [
        {"status": 200, "value": "1", "version": put[0]["version"]},
        {"status": 200, "value": binary, "version": put[3]["version"]},
    ]
    assert got[2]["problem"]["code"] == "no_such_key"


def test_a_listing_in_parts_has_each_record_once(ring: Ring, key: str) -> None:
    records = {f"{key}/{number}": str(number) for number in range(300)}
    batch = {"records": [{"key": name, "value": value} for name, value in records.items()]}
    ring.nodes[0].http("POST", "/v1/batch/put", batch)
    listed: list[Any] = []
    for node, (cursor, last) in zip(
        ring.nodes, [("0" * 32, "7" + "f" * 31), ("8" + "0" * 31, "f" * 32)], strict=False
    ):
        while cursor:
            page = node.http("GET", f"/v1/keys?values=true&limit=40&cursor={cursor}&last={last}").json
            assert len(page["records"]) <= 40
            listed += [record for record in page["records"] if key in record["key"]]
            cursor = page["next"]
    assert sorted((record["key"], record["value"]) for record in listed) == sorted(records.items())


def test_any_node_tells_of_the_others(ring: Ring) -> None:
    ring.wait_until_sound(len(ring.nodes))
    ids = sorted(node.http("GET", "/v1/status").json["id"] for node in ring.nodes)
    assert [peer["id"] for peer in ring.nodes[0].http("GET", "/v1/peers").json["peers"]] == ids
    for index, node_id in enumerate(ids):
        status = ring.nodes[0].http("GET", f"/v1/peers/{node_id}/status").json
        assert (status["id"], status["predecessor"]["id"], status["problems"]) == (
            node_id,
            ids[index - 1],
            [],
        )
