import os
import signal
import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
import redis
from harness import READ_TOKEN, RINGKEEP, WRITE_TOKEN, Node, Ring, free_ports, run, running, wait_for


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


@pytest.mark.parametrize(
    "headers",
    [
        {"Host": "rebound.example"},
        {"Host": "localhost.example:7400"},
        {"Origin": "https://site.example"},
        {"Origin": "http://localhost:3000"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
    ],
    ids=str,
)
def test_a_tokenless_port_turns_other_sites_away(node: Node, key: str, headers: dict[str, str]) -> None:
    batch = {"records": [{"key": key, "value": "v"}]}
    assert node.http("POST", "/v1/batch/put", batch, headers).problem == (403, "foreign_origin")
    assert node.http("GET", "/v1/status", None, headers).problem == (403, "foreign_origin")
    assert node.http("GET", f"/v1/keys/{key}", None, {"Origin": node.url}).status == 404


def test_http_on_the_redis_port_runs_nothing(node: Node, key: str) -> None:
    with socket.create_connection(("127.0.0.1", node.resp_port)) as connection:
        connection.sendall(f"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET {key} v\r\n".encode())
        assert connection.makefile("rb").read() == b"-ERR this port speaks the Redis protocol, not HTTP\r\n"
    assert node.redis().get(key) is None


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_without_tokens_other_users_may_only_read(node: Node, key: str) -> None:
    def as_stranger(*command: object) -> str:
        words = [str(word) for word in command]
        return subprocess.run(words, user=65534, cwd="/", capture_output=True, text=True, timeout=30).stdout

    assert node.redis().set(key, "v")
    for method, path in [
        ("PUT", f"keys/{key}"),
        ("DELETE", f"keys/{key}"),
        ("POST", "batch/put"),
        ("POST", "leave"),
    ]:
        assert '"read_only"' in as_stranger("curl", "-s", "-X", method, f"{node.url}/v1/{path}")
    for words in (["SET", key, "w"], ["DEL", key], ["--user", "default", "--pass", "any", "GETDEL", key]):
        assert "NOPERM only root" in as_stranger("redis-cli", "-p", node.resp_port, *words)
    assert as_stranger("curl", "-s", f"{node.url}/v1/keys/{key}") == "v"
    assert as_stranger("redis-cli", "-p", node.resp_port, "GET", key) == "v\n"


def test_http_tokens(locked: Node, key: str) -> None:
    path = f"/v1/keys/{key}"
    assert locked.http("PUT", path, b"v", bearer(WRITE_TOKEN) | {"Host": "archive.example"}).status == 201
    for private in (path, "/v1/keys", "/v1/status", "/v1/check", "/metrics"):
        for headers in ({}, bearer(WRITE_TOKEN[:-1]), bearer("")):
            assert locked.http("GET", private, None, headers).problem == (401, "bad_token")
    for method, target in [("PUT", path), ("DELETE", path), ("POST", "/v1/batch/put"), ("POST", "/v1/leave")]:
        assert locked.http(method, target, b"", bearer(READ_TOKEN)).problem == (403, "read_only")
    batch = locked.http("POST", "/v1/batch/get", {"keys": [key]}, bearer(READ_TOKEN))
    assert batch.json["results"][0]["value"] == "v"
    assert {locked.http("GET", public).status for public in ("/", "/healthz", "/readyz")} == {200}


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_tokens(locked: Node, key: str, protocol: int) -> None:
    assert locked.redis(password=WRITE_TOKEN, protocol=protocol).set(key, "v")
    for password in (None, "wrong"):
        with pytest.raises(redis.AuthenticationError):
            locked.redis(password=password, protocol=protocol).get(key)
    reader = locked.redis(password=READ_TOKEN, protocol=protocol)
    writes = "SET @ w, DEL @, UNLINK @, GETDEL @, GETSET @ w, SETNX @ w, DELIFEQ @ v, DELEX @"
    for command in writes.split(", "):
        with pytest.raises(redis.exceptions.NoPermissionError):
            reader.execute_command(*command.replace("@", key).split())
    assert reader.get(key) == b"v"


def issue_certificate(folder: Path) -> tuple[Path, Path]:
    cert, secret = folder / "cert.pem", folder / "key.pem"
    names = ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
    run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", secret, "-out", cert, *names)
    return cert, secret


def test_a_hang_up_replaces_tokens_and_certificates_unless_they_are_bad(tmp_path: Path) -> None:
    run(RINGKEEP, "init", "--data", tmp_path)
    node, log, tokens = Node(free_ports(3)), tmp_path / "log", tmp_path / "tokens"
    tokens.write_text("old")
    cert, secret = issue_certificate(tmp_path)
    ports = ["--http=off", f"--resp=127.0.0.1:{node.resp_port}", f"--listen={node.peer_addr}"]
    files = [f"--data={tmp_path}", f"--token-file={tokens}", f"--tls-cert={cert}", f"--tls-key={secret}"]
    with running([RINGKEEP, "node", *ports, *files], log) as process:

        def hang_up(text: str, logged: str) -> None:
            tokens.write_text(text)
            process.send_signal(signal.SIGHUP)
            wait_for(lambda: logged in log.read_text(), logged)

        wait_for(lambda: "Redis protocol is on" in log.read_text(), "the port")
        old = node.redis(ssl=True, ssl_ca_certs=str(cert), password="old")
        assert old.ping()
        hang_up("two words", "stay in force")
        assert old.ping()
        issue_certificate(tmp_path)
        hang_up("new", "files again")
        assert node.redis(ssl=True, ssl_ca_certs=str(cert), password="new").ping()
        with pytest.raises(redis.AuthenticationError):
            old.ping()
        cert_text = cert.read_text()
        cert.write_text("")
        hang_up("# none", "cert.pem")
        for password in ("new", None):
            with pytest.raises(redis.AuthenticationError):
                node.redis(ssl=True, ssl_ca_data=cert_text, password=password).get("key")


def test_idle_clients_leave_the_node_files_of_its_own(tmp_path: Path) -> None:
    run(RINGKEEP, "init", "--data", tmp_path, "--replicas=1")
    node = Node(free_ports(3))
    ports = [f"--http=127.0.0.1:{node.http_port}", f"--resp=127.0.0.1:{node.resp_port}"]
    command = [RINGKEEP, "node", f"--data={tmp_path}", f"--listen={node.peer_addr}", *ports]
    with running(["prlimit", "--nofile=512", *command], tmp_path / "log") as process, ExitStack() as clients:
        wait_for(node.is_ready, "the node")
        for _ in range(600):
            clients.enter_context(socket.create_connection(("127.0.0.1", node.resp_port)))
        assert node.http("PUT", "/v1/keys/k", b"v").status == 201
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 256


def test_tls_on_both_ports(small_ring: Ring, token_flags: list[str], tmp_path: Path, key: str) -> None:
    cert, secret = issue_certificate(tmp_path)
    with small_ring.joined("tls", "--tls-cert", cert, "--tls-key", secret, *token_flags) as (node, process):
        url = node.url.replace("http", "https")
        curl = ["curl", "-sf", "--cacert", str(cert), "--oauth2-bearer", WRITE_TOKEN]
        wait_for(lambda: subprocess.run([*curl, f"{url}/readyz"]).returncode == 0, "the node with TLS")
        client = node.redis(ssl=True, ssl_ca_certs=str(cert), password=WRITE_TOKEN)
        assert client.set(key, b"v" * 500_000)
        assert client.get(key) == run(*curl, f"{url}/v1/keys/{key}") == b"v" * 500_000
        with pytest.raises((redis.ConnectionError, redis.InvalidResponse)):
            node.redis(password=WRITE_TOKEN).ping()
        run(*curl, "-X", "POST", f"{url}/v1/leave")
        assert process.wait(90) == 0


@pytest.mark.parametrize(
    ("environment", "complaint"),
    [
        ({"RINGKEEP_HTTP": "0.0.0.0:0"}, "add --token-file"),
        ({"RINGKEEP_RESP": "[::]:0"}, "add --token-file"),
        ({"RINGKEEP_HTTP": "0.0.0.0:0", "RINGKEEP_TOKEN_FILE": "long"}, "--allow-plaintext"),
        ({"RINGKEEP_RESP": "0.0.0.0:0", "RINGKEEP_READ_TOKEN_FILE": "short"}, "line 2 is too short"),
        ({"RINGKEEP_TLS_CERT": os.devnull, "RINGKEEP_TLS_KEY": os.devnull}, "for TLS"),
    ],
)
def test_unsafe_settings_stop_the_node(tmp_path: Path, environment: dict[str, str], complaint: str) -> None:
    run(RINGKEEP, "init", "--data", tmp_path)
    (tmp_path / "long").write_text(WRITE_TOKEN)
    (tmp_path / "short").write_text(f"{WRITE_TOKEN}\nsesame\n")
    command = [str(RINGKEEP), "node", f"--data={tmp_path}", f"--listen=127.0.0.1:{free_ports(1)}"]
    environment = {"RINGKEEP_HTTP": "off", "RINGKEEP_RESP": "off"} | environment
    ended = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True, timeout=30)
    assert ended.returncode != 0
    assert complaint in ended.stderr
