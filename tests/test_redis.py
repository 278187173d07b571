import os
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import MIB, Node, Ring, run, running, wait_for

# Every reply must equal Redis's, byte for byte.
SCRIPT = rb"""
PING
ping hello
PING a b
ECHO "a\x00\r\n"
ECHO
GET @a
SET @a 1
set @a 2 nx
SET @a 2 XX
SET @b 2 XX
SET @b 2 XX GET
SET @b 3 NX GET
SET @b 4 NX GET
SET @b 5 GET KEEPTTL
SET @b 6 NX XX
SET @b 6 NX NX
SET @b 6 SOON
SET @b
GET @b
SET @empty ""
MGET @a @missing @a @empty
EXISTS @a @a @missing @empty
STRLEN @a
STRLEN @missing
TYPE @a
TYPE @missing
SETNX @a 7
SETNX @c 7
GETSET @c 8
GETSET @d 9
GETDEL @d
GETDEL @d
DEL @a @a @missing @b
UNLINK @c @empty
DEL
INCR @n
INCRBY @n 41
DECR @n
DECRBY @n -9
GET @n
INCRBY @n +1
INCRBY @n 01
INCRBY @n 9223372036854775807
INCRBY @n 9223372036854775808
DECRBY @n -9223372036854775808
DECR @below
SET @n " 1"
INCR @n
SET @n -0
INCR @n
SET @n -9223372036854775808
DECR @n
INCR
SADD @n x
SREM @n x
SMEMBERS @n
SCARD @n
SISMEMBER @n x
SSCAN @n 0
SADD @s a "" a "\xff"
SADD @s a b
SADD @s
SCARD @s
SISMEMBER @s ""
SISMEMBER @s c
SSCAN @s 0 MATCH b* COUNT 100
SSCAN @s x
SSCAN @s 0 COUNT 0
SSCAN @s 0 TYPE set
SREM @s "" b "\xff" c
SMEMBERS @s
TYPE @s
EXISTS @s
GET @s
MGET @s @n
STRLEN @s
INCR @s
GETSET @s v
GETDEL @s
SET @s v GET
SETNX @s v
SCARD @s
SREM @s a
EXISTS @s
SREM @s a
SMEMBERS @s
SCARD @s
SSCAN @s 0
SADD @s a
SET @s plain
GET @s
SCAN x
SCAN 0 COUNT 0
SCAN 0 COUNT x
SCAN 0 MATCH
SELECT 0
SELECT 99
CLIENT GETNAME
CLIENT SETNAME reader
CLIENT GETNAME
CONFIG GET save
HELLO 4
HELLO x
AUTH someone secret
EXEC
DISCARD
RESET
GET @missing
QUIT
"""


@pytest.fixture
def real_redis(tmp_path: Path) -> Iterator[Path]:
    path = tmp_path / "s"
    flags = ["--port", 0, "--unixsocket", path, "--save", "", "--dir", tmp_path]
    with running(["redis-server", *flags], tmp_path / "redis.log"):
        wait_for(path.exists, "redis-server")
        yield path


def converse(connection: socket.socket, script: bytes) -> list[bytes]:
    with connection:
        connection.sendall(script)
        return connection.makefile("rb").readlines()


@pytest.mark.parametrize("version", [2, 3])
def test_replies_match_a_real_redis(node: Node, real_redis: Path, key: str, version: int) -> None:
    script = b"HELLO %d" % version + SCRIPT.replace(b"@", key.encode())
    reference = socket.socket(socket.AF_UNIX)
    reference.connect(str(real_redis))
    theirs = converse(reference, script)
    ours = converse(socket.create_connection(("127.0.0.1", node.resp_port)), script)
    after_hello = theirs.index(b"+PONG\r\n")
    assert (ours[0], ours[after_hello:]) == (theirs[0], theirs[after_hello:])


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_py(ring: Ring, key: str, protocol: int) -> None:
    writer, reader = (node.redis(protocol=protocol, client_name="test") for node in ring.nodes[:2])
    value = os.urandom(MIB)
    assert writer.set(key, value)
    assert reader.get(key) == value
    assert not writer.set(key, "new", ifeq="other")
    assert writer.set(key, "new", ifeq=value, get=True) == value
    assert not writer.set(f"{key}-missing", "new", ifeq="")
    assert [writer.execute_command("DELIFEQ", key, old) for old in ("other", "new")] == [0, 1]
    assert writer.set(key, "new")
    assert [writer.delex(key, ifeq=old) for old in ("other", "new")] == [0, 1]
    assert writer.set(key, "new")
    assert [writer.delex(key), writer.delex(key)] == [1, 0]
    assert reader.info()["server_name"] == "ringkeep"
    assert reader.command()["get"]["arity"] == 2


def test_a_long_pipeline_keeps_its_order_on_each_key(node: Node, key: str) -> None:
    pipeline = node.redis().pipeline(transaction=False)
    for number in range(5000):
        pipeline.set(f"{key}{number % 500}", number).get(f"{key}{number % 500}")
    assert pipeline.execute() == [reply for number in range(5000) for reply in (True, b"%d" % number)]


def test_a_pipeline_of_large_values_is_not_refused(node: Node, key: str) -> None:
    values = [os.urandom(MIB) for _ in range(24)]
    pipeline = node.redis().pipeline(transaction=False)
    for number, value in enumerate(values):
        pipeline.set(f"{key}{number}", value)
    pipeline.mget(f"{key}{number}" for number in range(len(values)))
    pipeline.delete(*(f"{key}{number}" for number in range(len(values))))
    assert pipeline.execute() == [*[True] * len(values), values, len(values)]


def test_scan_finds_each_match_once(node: Node, key: str) -> None:
    client, names = node.redis(), [f"{key}:{number}".encode() for number in range(200)]
    for name in names:
        client.set(name, "")
    assert sorted(client.scan_iter(match=f"{key}:*", count=37)) == sorted(names)
    assert sorted(client.scan_iter(match=f"{key}:1[^0-7]", count=1000)) == names[18:20]


def test_a_transaction_runs_none_of_its_commands(node: Node, key: str) -> None:
    client = node.redis(single_connection_client=True)
    with pytest.raises(redis.ResponseError, match="transaction=False"):
        client.pipeline().set(key, "1").set(key, "2").execute()
    assert client.get(key) is None


@pytest.mark.parametrize(
    "command", ["MSET @ v", "SET @ v EX 5", "SETEX @ 5 v", "INCRBYFLOAT @ 1", "HSET @ f v"]
)
def test_what_cannot_be_kept_is_refused_by_name(node: Node, key: str, command: str) -> None:
    with pytest.raises(redis.ResponseError, match="'EX'" if " EX " in command else command.split()[0]):
        node.redis().execute_command(*command.replace("@", key).split())
    assert not node.redis().exists(key)


def test_limits_leave_the_connection_usable(node: Node, key: str) -> None:
    pipeline = node.redis().pipeline(transaction=False).set(key, "kept")
    pipeline.set(key, b"v" * (20 * MIB)).set("k" * 1025, "v").delete(key, "").get(key)
    _, *errors, value = pipeline.execute(raise_on_error=False)
    assert [str(error).split(" are ")[0] for error in errors] == ["values", "keys", "LIMIT keys"]
    assert value == b"kept"


def test_redis_cli(node: Node, key: str) -> None:
    cli = ["redis-cli", "-p", node.resp_port]
    assert run(*cli, "SET", key, "a b") == b"OK\n"
    assert run(*cli, "-3", "GET", key) == b"a b\n"
    assert run(*cli, "--scan", "--pattern", key) == f"{key}\n".encode()
    commands = "".join(f"SET {key}{number} v\r\n" for number in range(500))
    assert b"errors: 0, replies: 500" in run(*cli, "--pipe", stdin=commands.encode())


def test_redis_benchmark(node: Node) -> None:
    flags = ["-t", "ping,set,get", "-n", 2000, "-P", 8, "-r", 100, "--csv"]
    rows = run("redis-benchmark", "-p", node.resp_port, *flags).decode().splitlines()
    assert [row.split('"')[1] for row in rows] == ["test", "PING_INLINE", "PING_MBULK", "SET", "GET"]
