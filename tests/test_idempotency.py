"""Idempotency keys as docs/api.md gives them."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Node, Ring


def write(
    node: Node, method: str, key: str, name: str, value: bytes | None = None, **more: str
) -> tuple[int, str]:
    reply = node.http(method, f"/v1/keys/{key}", value, {"Idempotency-Key": name, **more})
    assert reply.headers["Ringkeep-Idempotency"] == "30"
    return reply.status, reply.headers.get("ETag", "")


def test_each_kind_of_write_gets_its_first_answer_through_any_node_and_changes_nothing(
    ring: Ring, key: str
) -> None:
    absent = {"If-None-Match": "*"}
    writes = [
        ("DELETE", None, {}),
        ("PUT", b"a", {"If-Match": "*"}),
        ("PUT", b"b", absent),
        ("PUT", b"c", absent),
        ("PUT", b"d", {}),
        ("DELETE", None, {}),
        ("PUT", b"last", {}),
    ]

    def write_all(node: Node) -> list[tuple[int, str]]:
        return [write(node, how, key, f"w{n}", value, **more) for n, (how, value, more) in enumerate(writes)]

    first = write_all(ring.nodes[0])
    assert [status for status, _ in first] == [204, 412, 201, 412, 204, 204, 201]
    assert ring.nodes[0].http("PUT", f"/v1/keys/{key}", b"edited").status == 204
    assert all(write_all(node) == first for node in ring.nodes)
    assert ring.nodes[1].http("GET", f"/v1/keys/{key}").body == b"edited"


def test_tries_that_race_get_one_answer(ring: Ring, key: str) -> None:
    with ThreadPoolExecutor(12) as clients:
        answers = set(clients.map(lambda node: write(node, "PUT", key, "a", b"v"), ring.nodes * 4))
    assert [status for status, _ in answers] == [201]


def test_another_request_under_a_name_is_refused(node: Node, key: str) -> None:
    assert write(node, "PUT", key, "a", b"v")[0] == 201
    others = [write(node, "PUT", key, "a", b"w"), write(node, "DELETE", key, "a")]
    others.append(write(node, "PUT", key, "a", b"v", **{"If-Match": "*"}))
    assert others == [(422, "")] * 3
    assert node.http("GET", f"/v1/keys/{key}").body == b"v"


def test_a_batchs_items_have_keys_of_their_own(ring: Ring, key: str) -> None:
    first, second = ring.nodes[:2]
    puts = {"records": [{"key": key, "value": value, "idempotency_key": value} for value in "abc"]}
    deletes = {"records": [{"key": key, "idempotency_key": "d"}]}
    results = first.http("POST", "/v1/batch/put", puts).json["results"]
    assert first.http("POST", "/v1/batch/delete", deletes).json["results"] == [{"status": 204}]
    first.http("PUT", f"/v1/keys/{key}", b"edited")
    assert second.http("POST", "/v1/batch/put", puts).json["results"] == results
    assert second.http("POST", "/v1/batch/delete", deletes).json["results"] == [{"status": 204}]
    assert write(second, "PUT", key, "a", b"a") == (201, f'"{results[0]["version"]}"')
    assert second.http("GET", f"/v1/keys/{key}").body == b"edited"
    assert first.http("POST", "/v1/batch/put", puts, {"Idempotency-Key": "all"}).status == 400


@pytest.mark.parametrize(("name", "status"), [("", 400), ("n" * 255, 201), ("n" * 256, 400), ('"é ?"', 201)])
def test_a_name_is_any_1_to_255_bytes(node: Node, key: str, name: str, status: int) -> None:
    assert write(node, "PUT", key, name, b"v")[0] == status


def test_a_refusal_speaks_for_one_try_only_to_a_client_that_tracks_them(node: Node, key: str) -> None:
    health = node.http("GET", "/healthz").headers
    assert health["Ringkeep-Idempotency"] == "30"
    late = {"Ringkeep-Until": health["Ringkeep-Clock"], "Idempotency-Key": "a"}
    assert node.http("PUT", f"/v1/keys/{key}", b"v", late).problem == (504, "overdue")
    assert node.http("PUT", f"/v1/keys/{key}", b"v", late | {"Ringkeep-First-Try": "0"}).problem == (
        503,
        "overdue",
    )
    assert write(node, "PUT", key, "a", b"v", **{"Ringkeep-First-Try": "0"})[0] == 400
