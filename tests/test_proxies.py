"""Receipts and checksums as docs/api.md gives them, and the commands and the client behind a real nginx."""

import re
import socket
import subprocess
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread
from types import ModuleType

import pytest
from harness import RINGKEEP, Node, Ring, free_ports, run, running, wait_for
from ringkeep import Client, RefusedError, UnavailableError


@contextmanager
def nginx(folder: Path, nodes: list[Node], settings: str = "") -> Iterator[Node]:
    proxy, kinds = Node(free_ports(1)), ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {folder}/pid; events {{}}
        http {{
            access_log off; {"".join(f"{kind}_temp_path {folder}/{kind};" for kind in kinds)}
            proxy_cache_path {folder}/cache keys_zone=cache:1m;
            upstream pool {{ {"".join(f"server 127.0.0.1:{node.http_port};" for node in nodes)} }}
            server {{
                listen 127.0.0.1:{proxy.http_port}; proxy_set_header Host localhost; {settings}
                location / {{ proxy_pass http://pool; }}
                location = /down {{ root {folder}; }}
            }}
        }}""")
    (folder / "down").write_text('{"title": "Back soon"}')
    with running(["nginx", "-e", "stderr", "-c", folder / "nginx.conf"], folder / "nginx.log"):
        wait_for((folder / "pid").exists, "nginx")
        yield proxy


def exit_code(proxy: Node, *words: str) -> int:
    return subprocess.run([RINGKEEP, *words, f"--node={proxy.url}"], timeout=120, check=False).returncode


def test_a_receipt_has_the_request_the_status_the_body_and_the_version(node: Node, key: str) -> None:
    for method in ["GET", "HEAD", "PUT", "GET", "HEAD", "DELETE", "PATCH"]:
        body = b"v" * 100_000 if method == "PUT" else None
        reply = node.http(method, f"/v1/keys/{key}", body, {"Ringkeep-Request-Id": "a-1"})
        version = reply.headers.get("ETag", "").strip('"')
        wanted = f"a-1 {reply.status} {zlib.crc32(reply.body):08x} {version}"
        assert reply.headers["Ringkeep-Receipt"] == wanted.strip()
    aged = node.http("GET", f"/v1/keys/{key}", None, {"Ringkeep-Request-Id": "a-2", "Ringkeep-Max-Age": "9"})
    assert aged.headers["Ringkeep-Receipt"] == f"a-2 404 {zlib.crc32(aged.body):08x} max-age=9"
    for bad in ["", "a b", "é", "a" * 65]:
        assert node.http("GET", "/v1/status", None, {"Ringkeep-Request-Id": bad}).status == 400


def test_a_checksum_covers_the_query_in_any_order(node: Node) -> None:
    crc = zlib.crc32(b"GET\nlimit=1\nprefix=a\n")
    headers = {"Ringkeep-Checksum": f"{crc:08x}"}
    assert node.http("GET", "/v1/keys?prefix=a&limit=1", None, headers).status == 200
    assert node.http("GET", "/v1/keys?limit=1", None, headers).problem == (400, "altered")


@pytest.mark.parametrize(
    ("head", "status"),
    [(b"1.0", 200), (b"1.1", 400), (b"1.1\r\nHost: localhost\r\nHost: localhost", 400)],
)
def test_http_1_1_needs_one_host(node: Node, head: bytes, status: int) -> None:
    assert statuses(node, b"GET /healthz HTTP/%s\r\n\r\n" % head) == [status]


def statuses(node: Node, requests: bytes) -> list[int]:
    with socket.create_connection(("127.0.0.1", node.http_port)) as connection:
        connection.sendall(requests)
        connection.shutdown(socket.SHUT_WR)
        return [int(code) for code in re.findall(rb"HTTP/1.. (\d+)", connection.makefile("rb").read())]


@pytest.mark.parametrize("count", [1, 10_000])
def test_a_value_that_quotes_a_request_spoils_no_later_one(node: Node, key: str, count: int) -> None:
    head = b" /v1/keys/%s HTTP/1.1\r\nHost: localhost\r\n" % key.encode()
    bad = b"GET" + head.replace(b" HTTP", b"#top HTTP") + b"\r\n"
    value = bad * count
    sized = b"PUT%sContent-Length: %d\r\n\r\n%s" % (head, len(value), value)
    chunked = b"PUT%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (head, len(value), value)
    assert statuses(node, sized + chunked + b"HEAD" + head + b"\r\n" + bad) == [201, 204, 200, 400]


def test_commands_work_through_a_pool_that_compresses(ring: Ring, key: str, tmp_path: Path) -> None:
    with nginx(tmp_path, ring.nodes[:3], "gzip on; gzip_types *;") as proxy:
        assert [exit_code(proxy, "put", "--if-absent", key, value * 500) for value in "ab"] == [0, 5]
        assert run(RINGKEEP, "get", key, f"--node={proxy.url}") == b"a" * 500


def test_a_page_with_status_200_is_no_answer(tmp_path: Path) -> None:
    with nginx(tmp_path, [Node(free_ports(1))], "error_page 502 = /down;") as proxy:
        assert proxy.http("PUT", "/v1/keys/k", b"v").status == 200
        for line in ["get k", "put k v", "delete k", "status --json", "check", "leave"]:
            assert exit_code(proxy, *line.split()) == 2
        client = Client(proxy.url, patience=0)
        with pytest.raises(UnavailableError, match="receipt"):
            client.get("k")
        with pytest.raises(UnavailableError, match="receipt"):
            client.put("k", "v")


def test_a_forced_cache_is_no_answer(node: Node, key: str, tmp_path: Path) -> None:
    settings = "proxy_cache cache; proxy_ignore_headers Cache-Control; proxy_cache_valid any 1h;"
    with nginx(tmp_path, [node], settings) as proxy:
        lines = [["get", key], ["put", key, "v"], ["get", key]]
        assert [exit_code(proxy, *line) for line in lines] == [1, 0, 2]
        with pytest.raises(UnavailableError, match="receipt"):
            Client(proxy.url, patience=0).get(key)


def test_the_client_edits_no_other_key_if_its_path_is_rewritten(node: Node, key: str, tmp_path: Path) -> None:
    with (
        nginx(tmp_path, [node], "rewrite ^(.*)-draft$ $1 break;") as proxy,
        pytest.raises(RefusedError, match="other_key"),
    ):
        Client(proxy.url).put(f"{key}-draft", b"Emma")
    assert node.http("GET", f"/v1/keys/{key}").status == 404


def test_the_client_counts_through_a_pool(ring: Ring, key: str, tmp_path: Path) -> None:
    with nginx(tmp_path, ring.nodes[:3]) as proxy:
        client = Client(proxy.url)
        assert [client.increment(key) for _ in range(4)] == [1, 2, 3, 4]


def test_the_example_writes_nothing_if_its_condition_is_dropped(
    catalog: ModuleType, node: Node, key: str, tmp_path: Path
) -> None:
    with nginx(tmp_path, [node], 'proxy_set_header If-Match "";') as proxy:
        archive = Client(proxy.url)
        book = catalog.edit(archive, key, {"title": "Emma"})
        with pytest.raises(RefusedError, match="changed on its way"):
            catalog.edit(archive, key, {"title": "Persuasion"})
        assert catalog.look_up(archive, key) == book


@pytest.mark.parametrize("has_key", [False, True])
def test_a_pool_that_resends_gives_no_wrong_status_to_a_client_with_a_key(
    ring: Ring, key: str, tmp_path: Path, has_key: bool
) -> None:
    first, second = ring.nodes[:2]
    edits: list[int] = []

    class LosesReply(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            edits.append(first.http("PUT", self.path, body, dict(self.headers)).status)
            edits.append(first.http("PUT", self.path, b"edited").status)

    with HTTPServer(("127.0.0.1", free_ports(1)), LosesReply) as lossy:
        Thread(target=lossy.handle_request, daemon=True).start()
        with nginx(tmp_path, [Node(lossy.server_port), second]) as proxy:
            headers = {"If-None-Match": "*"} | ({"Idempotency-Key": key} if has_key else {})
            reply = proxy.http("PUT", f"/v1/keys/{key}", b"draft", headers)
    assert (edits, reply.status) == ([201, 204], 201 if has_key else 412)
    assert second.http("GET", f"/v1/keys/{key}").body == b"edited"
