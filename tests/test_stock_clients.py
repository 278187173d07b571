"""Every refusal must reach a program as an error, through the stock client of each language."""

import json
import re
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MIB, READ_TOKEN, Node, dev_ring, run
from test_resending import IOREDIS, paused

NODE_REDIS = "redis@6.4.0"
Call = Sequence[object]

# Each reads a port and calls, makes them on one connection, and prints what each returned or raised.
PHP = """
[$port, $calls] = json_decode(file_get_contents("php://stdin"), true);
$client = new Redis();
$client->connect("127.0.0.1", $port);
foreach ($calls as $call) {
    try { $outcome = ["returned" => $client->{array_shift($call)}(...$call)]; }
    catch (RedisException $error) { $outcome = ["raised" => $error->getMessage()]; }
    echo json_encode($outcome), "\\n";
}
"""
RUBY = """
port, calls = JSON.parse(STDIN.read)
client = Redis.new(host: "127.0.0.1", port: port, timeout: 60, reconnect_attempts: 0)
calls.each do |name, *args|
  puts JSON.dump(returned: name == "multi" ? client.call(name) : client.public_send(name, *args))
rescue Redis::CommandError => error
  puts JSON.dump(raised: error.message)
end
"""
PYTHON = """
import json, sys, redis
port, calls = json.load(sys.stdin)
token = calls[0][1] if calls[0][0] == "auth" else None
client = redis.Redis("127.0.0.1", port, password=token, socket_timeout=60, protocol=2)
client.multi = lambda: client.execute_command("MULTI")
for name, *args in calls:
    try:
        print(json.dumps({"returned": getattr(client, name)(*args)}, default=bytes.decode))
    except redis.RedisError as error:
        print(json.dumps({"raised": str(error)}))
"""
NODE = """
const [port, calls] = JSON.parse(require("fs").readFileSync(0));
const isIo = process.argv[1] === "ioredis", library = require(process.argv[1]), host = "127.0.0.1";
(async () => {
  const client = isIo
    ? new library({ host, port, enableReadyCheck: false, protocol: 2 })
    : await library.createClient({ socket: { host, port }, RESP: 2 }).connect();
  for (const [name, ...args] of calls) {
    const words = args.flat().map(String);
    const reply = isIo ? client.call(name, ...words) : client.sendCommand([name, ...words]);
    const outcome = await reply.then((returned) => ({ returned }), (error) => ({ raised: error.message }));
    console.log(JSON.stringify(outcome));
  }
  isIo ? client.disconnect() : client.destroy();
})();
"""
CLIENTS = {
    "phpredis": ["php", "-r", PHP],
    "redis-rb": ["ruby", "-W0", "-rjson", "-rredis", "-e", RUBY],
    "redis-py": [sys.executable, "-W", "ignore", "-c", PYTHON],
    "ioredis": ["node", "-e", NODE, "ioredis"],
    "node-redis": ["node", "-e", NODE, "redis"],
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("clients")
    run("npm", "install", "--silent", "--prefix", path, IOREDIS, NODE_REDIS)
    return path


def expect(client: str, folder: Path, node: Node, steps: Sequence[tuple[Call, str | None]]) -> None:
    """Each call must raise an error with those words, if any are given."""
    script = json.dumps([node.resp_port, [call for call, _ in steps]])
    lines = subprocess.check_output(CLIENTS[client], input=script, cwd=folder, text=True, timeout=120)
    for ((name, *_), words), outcome in zip(steps, map(json.loads, lines.splitlines()), strict=True):
        if (client, name) == ("phpredis", "mget"):
            # It raises nothing where it expects an array. An answer would be one.
            assert outcome == {"returned": False} or "raised" in outcome
        elif words:
            assert re.search(words, outcome.get("raised", "")), (client, name, outcome)


def on_one_key(key: str) -> list[Call]:
    reads: list[Call] = [[name, key] for name in ("get", "exists", "strlen", "type", "unlink")]
    return [*reads, ["mget", [key]], ["setnx", key, "other"], ["getset", key, "other"]]


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("first", [["multi"], ["select", 1]], ids=["multi", "select"])
def test_no_key_reads_as_missing_after_a_refusal(
    client: str, folder: Path, node: Node, key: str, first: Call
) -> None:
    node.redis().set(key, "kept")
    # redis-rb connects anew, and repeats the SELECT.
    later = [(call, "MULTI|SELECT|DB index") for call in [*on_one_key(key), ["set", key, "other"]]]
    expect(client, folder, node, [(first, None), *later])
    assert node.redis().get(key) == b"kept"


@pytest.mark.parametrize("client", CLIENTS)
def test_what_redis_would_have_run_is_an_error(client: str, folder: Path, node: Node, key: str) -> None:
    node.redis().set(key, "1")
    steps: list[tuple[Call, str]] = [
        (["setex", key, 5, "2"], "never expire"),
        (["expire", key, 5], "never expire"),
        (["ttl", key], "never expire"),
        (["append", key, "2"], "IFEQ"),
        (["renamenx", key, "other"], "atomic"),
        (["hget", key, "field"], "unknown command"),
        (["getrange", key, 0, 1], "unknown command"),
        (["getset", key, "v" * (MIB + 1)], "values are"),
        (["setnx", key, "v" * (MIB + 1)], "values are"),
        (["exists", key, "k" * 1025], "keys are"),
        (["setnx", "", "2"], "keys are"),
        (["exists", key, *["k" * 1000] * 9000], "too long"),
    ]
    expect(client, folder, node, steps)
    assert node.redis().get(key) == b"1"


@pytest.mark.parametrize("client", CLIENTS)
def test_a_missing_right_is_an_error(client: str, folder: Path, locked: Node, key: str) -> None:
    expect(client, folder, locked, [(call, "uthentication required") for call in on_one_key(key)])
    writes = [([name, key, "v"], "read") for name in ("set", "setnx", "getset")]
    expect(client, folder, locked, [(["auth", READ_TOKEN], None), *writes])


def test_a_missing_quorum_is_an_error(folder: Path, tmp_path: Path) -> None:
    with dev_ring(tmp_path, 3, 3, "--resp-deadline=2s") as ring, ThreadPoolExecutor(len(CLIENTS)) as pool:
        node = ring.nodes[0]
        node.redis().set("book", "kept")
        with paused(ring.pids()[1:]):
            steps = [(call, " ") for call in on_one_key("book")]
            list(pool.map(lambda client: expect(client, folder, node, steps), CLIENTS))


def test_phpredis_gives_false_for_a_refused_mget_and_an_array_for_missing_keys(
    locked: Node, key: str
) -> None:
    script = json.dumps(
        [locked.resp_port, [["auth", READ_TOKEN], ["mget", [key, "k" * 1025]], ["mget", [key]]]]
    )
    lines = subprocess.check_output(CLIENTS["phpredis"], input=script, text=True, timeout=120)
    assert list(map(json.loads, lines.splitlines()[1:])) == [{"returned": False}, {"returned": [False]}]
