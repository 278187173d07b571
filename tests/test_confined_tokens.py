import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import RINGKEEP, Node, Ring, run, wait_for

BOT, OPEN = {"Authorization": "Bearer bot-token"}, {"Authorization": "Bearer open-token"}
BOT_LINE = "bot-token\tname=cover-bot  prefix=cover/ prefix=old%20covers/\r\n"


@pytest.fixture(scope="module")
def gate(small_ring: Ring, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    tokens = tmp_path_factory.mktemp("confined") / "tokens"
    tokens.write_text(f"\ufeff{BOT_LINE}open-token name=Zoë\n")
    with small_ring.joined("confined", f"--token-file={tokens}") as (node, _):
        wait_for(node.is_ready, "the node with tokens")
        assert node.http("PUT", "/v1/keys/covert", b"kept", OPEN).status == 201
        yield node
        assert node.http("GET", "/v1/keys/covert", None, OPEN).body == b"kept"


def test_keys_and_batches_stay_within_the_prefixes(gate: Node) -> None:
    for path in ("cover/1", "old%20covers/1", "cover%2F2"):
        assert gate.http("PUT", f"/v1/keys/{path}", b"v", BOT).status == 201
    for method, body in (("GET", None), ("PUT", b"v"), ("DELETE", None)):
        assert gate.http(method, "/v1/keys/covert", body, BOT).problem == (403, "confined")
    assert gate.http("HEAD", "/v1/keys/covert", None, BOT).status == 403
    keys = ["covert", "cover/3"]
    for route, batch, status in (
        ("put", {"records": [{"key": key, "value": "v"} for key in keys]}, 201),
        ("get", {"keys": keys}, 200),
        ("delete", {"records": [{"key": key} for key in keys]}, 204),
    ):
        results = gate.http("POST", f"/v1/batch/{route}", batch, BOT).json["results"]
        assert [result["status"] for result in results] == [403, status]


def test_a_wider_listing_is_refused(gate: Node) -> None:
    assert gate.http("GET", "/v1/keys?prefix=cover/", None, BOT).status == 200
    for query in ("", "?prefix=cover"):
        assert gate.http("GET", f"/v1/keys{query}", None, BOT).problem == (403, "confined")
    assert gate.http("POST", "/v1/list", {}, BOT).problem == (403, "confined")


def test_it_can_do_nothing_else_to_the_node(gate: Node) -> None:
    paths = gate.http("GET", "/openapi.json").json["paths"]
    allowed = ("/healthz", "/readyz", "/v1/token", "/v1/batch/", "/v1/list")
    routes = [(method, path) for path in paths if not path.startswith(allowed) for method in paths[path]]
    assert ("post", "/v1/leave") in routes
    for method, path in routes:
        body = {"post": {}, "put": {}, "patch": {"increment": 1}}.get(method)
        reply = gate.http(method.upper(), path.format(key="covert", id="0" * 32), body, BOT)
        assert reply.problem == (403, "confined"), (method, path)
    own = gate.http("GET", "/v1/token", None, BOT).json
    assert (own["name"], own["may_write"], own["prefixes"]) == ("cover-bot", True, ["cover/", "old covers/"])


def test_redis_commands_stay_within_the_prefixes(gate: Node) -> None:
    bot = gate.redis(password="bot-token")
    assert bot.set("cover/redis", "v")
    for command in ("GET covert", "SET covert v", "DEL cover/redis covert", "SCAN 0", "SCAN 0 MATCH cover*"):
        with pytest.raises(redis.exceptions.NoPermissionError):
            bot.execute_command(*command.split())
    assert list(bot.scan_iter("cover/r*")) == [b"cover/redis"]


def test_commands_work_with_the_tokens_own_line(gate: Node, tmp_path: Path) -> None:
    (tmp_path / "token").write_text(BOT_LINE)
    (tmp_path / "in.jsonl").write_text('{"key": "cover/cli/1", "value": "v"}\n')
    flags = [
        f"--node={gate.url},localhost:{gate.url.rpartition(':')[2]}",
        f"--token-file={tmp_path / 'token'}",
    ]
    run(RINGKEEP, "import", tmp_path / "in.jsonl", *flags)
    assert run(RINGKEEP, "get", "cover/cli/1", *flags) == b"v"
    assert b"cover/cli/1" in run(RINGKEEP, "export", "--prefix=cover/cli/", f"--node={gate.url}", flags[1])
    whole = subprocess.run([str(RINGKEEP), "export", *flags], capture_output=True, check=False)
    assert whole.returncode == 2
    assert b"begin with cover/ or old%20covers/" in whole.stderr


@pytest.mark.parametrize(
    ("line", "fault"),
    [
        ("secret prefx=a/", "no spaces"),
        ("secret prefix=", "empty prefix"),
        ("secret prefix=a/*", "bare"),
        ('secret prefix="a/"', "bare"),
        ("secret prefix=a/,b/", "bare"),
        ("secret name=a name=b", "two names"),
        ("secret name=" + "n" * 21, "1 to 20 bytes"),
        ("name=bot prefix=a/", "begin with its token"),
        ("secret prefix=a/\nsecret", "list each once"),
    ],
)
def test_a_line_that_could_be_misread_is_refused(tmp_path: Path, line: str, fault: str) -> None:
    run(RINGKEEP, "init", "--data", tmp_path)
    (tmp_path / "tokens").write_text(line)
    environment = os.environ | {"RINGKEEP_TOKEN_FILE": str(tmp_path / "tokens")}
    command = [str(RINGKEEP), "node", f"--data={tmp_path}", "--http=127.0.0.1:0", "--resp=off"]
    node = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60, check=False)
    assert node.returncode == 2
    assert fault in node.stderr
    assert "secret" not in node.stderr
