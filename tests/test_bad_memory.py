"""A value changes in a gateway's memory while its reply waits. The client must not get it."""

import hashlib
import itertools
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import MIB, Node, wait_for
from lab import Lab

GOOD, BAD = b"price=100;", b"price=900;"
DATA, HEADERS, RESET, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM, END_HEADERS = 1, 4


def alter(pid: int) -> int:
    """Changes each copy in a process of this test's own, and counts them."""
    count = 0
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.05)
    with Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
        for words in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(bound, 16) for bound in words[0].split("-"))
            for at in range(start, end, 16 * MIB) if words[1] == "rw-p" and words[4] == "0" else ():
                data, place = os.pread(memory.fileno(), min(16 * MIB + len(GOOD), end - at), at), -1
                while (place := data.find(GOOD, place + 1)) >= 0:
                    os.pwrite(memory.fileno(), BAD, at + place)
                    count += 1
    os.kill(pid, signal.SIGCONT)
    return count


def add_gateway(lab: Lab) -> Node:
    gateway = lab.add("--gateway", "--deadline=60s", "--resp-deadline=60s")
    wait_for(gateway.is_ready, "the gateway")
    return gateway


def a_key_of_each(nodes: list[Node]) -> list[str]:
    ids = [int(node.http("GET", "/v1/status").json["id"], 16) for node in nodes]
    keys: dict[int, str] = {}
    for key in map(str, itertools.takewhile(lambda _: len(keys) < len(ids), itertools.count())):
        place = int(hashlib.sha256(key.encode()).hexdigest()[:32], 16)
        keys[min((owner - place) % 2**128 + place for owner in ids) % 2**128] = key
    return list(keys.values())


def send(node: Node, commands: str) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", node.resp_port), 60)
    connection.sendall(f"{commands}QUIT\r\n".encode())
    return connection


def read_all(connection: socket.socket) -> bytes:
    received = bytearray()
    with connection, suppress(ConnectionResetError):
        while more := connection.recv(MIB):
            received += more
    return bytes(received)


@pytest.mark.parametrize("way", ["pipeline", "SMEMBERS", "batch"])
def test_a_value_that_changes_behind_a_stuck_key_is_refused(lab: Lab, way: str) -> None:
    keys, gateway = a_key_of_each(lab.form(4)), add_gateway(lab)
    for key in keys:
        lab.nodes[0].redis().execute_command("SADD" if way == "SMEMBERS" else "SET", key, GOOD)

    def ask() -> bytes:
        if way == "batch":
            return gateway.http("POST", "/v1/batch/get", {"keys": keys}).body
        lines = [f"{'GET' if way == 'pipeline' else way} {key}\r\n" for key in 2 * keys]
        return read_all(send(gateway, "".join(lines)))

    # Two of the four ranges lose their quorum.
    for process in lab.processes[:2]:
        process.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(ask)
        time.sleep(1)
        wait_for(lambda: alter(lab.processes[4].pid), "an answer that waits")
        for process in lab.processes[:2]:
            process.send_signal(signal.SIGCONT)
        assert BAD not in asking.result()


def test_a_long_value_that_changes_while_its_client_is_slow_is_not_sent_whole(lab: Lab) -> None:
    node, gateway = lab.form(3)[0], add_gateway(lab)
    value = GOOD.ljust(MIB, b".")
    assert node.http("PUT", "/v1/keys/k", value).status == 201
    connection = send(gateway, 20 * "GET k\r\n")
    assert connection.recv(1, socket.MSG_PEEK) == b"$"
    time.sleep(1)
    assert alter(lab.processes[3].pid)
    assert value.replace(GOOD, BAD) not in read_all(connection)


def test_a_short_value_that_changes_while_its_client_is_slow_is_not_sent(lab: Lab) -> None:
    node, gateway = lab.form(3)[0], add_gateway(lab)
    assert node.http("PUT", "/v1/keys/k", GOOD.ljust(60_000, b".")).status == 201
    connection = send(gateway, 200 * "GET k\r\n")
    assert connection.recv(1, socket.MSG_PEEK) == b"$"
    time.sleep(1)
    assert alter(lab.processes[3].pid)
    assert BAD not in read_all(connection)


def frame(kind: int, flags: int, stream: int, payload: bytes) -> bytes:
    """Of HTTP/2."""
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def read_stream(connection: socket.socket) -> bytes:
    """Opens the windows of HTTP/2, and gives the first stream's data until it ends or is broken off."""
    connection.sendall(b"".join(frame(WINDOW_UPDATE, 0, stream, (2 * MIB).to_bytes(4)) for stream in (0, 1)))
    data = b""
    with connection, connection.makefile("rb") as frames, suppress(ConnectionResetError):
        while len(head := frames.read(9)) == 9 and head[3] != RESET:
            payload = frames.read(int.from_bytes(head[:3]))
            data += payload if head[3] == DATA else b""
            if head[3] == DATA and head[4] & END_STREAM:
                break
    return data


@pytest.mark.parametrize("length", [60_000, MIB])
@pytest.mark.parametrize("version", [1, 2])
def test_a_value_that_changes_is_not_sent_whole_over_http(lab: Lab, version: int, length: int) -> None:
    node, gateway = lab.form(3)[0], add_gateway(lab)
    value = (GOOD + b".").rjust(length, b".")
    assert node.http("PUT", "/v1/keys/k", value).status == 201
    connection = socket.create_connection(("127.0.0.1", gateway.http_port), 60)
    if version == 1:
        get = b"GET /v1/keys/k HTTP/1.1\r\nHost: 127.0.0.1\r\n"
        connection.sendall(20 * MIB // length * (get + b"\r\n") + get + b"Connection: close\r\n\r\n")
    else:
        get = frame(HEADERS, END_STREAM | END_HEADERS, 1, b"\x82\x86\x04\x0a/v1/keys/k\x01\x09127.0.0.1")
        window = frame(SETTINGS, 0, 0, b"\x00\x04" + (1000).to_bytes(4))
        connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + window + get)
    wait_for(lambda: b"...." in connection.recv(MIB, socket.MSG_PEEK), "the start of the value")
    time.sleep(1)
    assert alter(lab.processes[3].pid)
    assert value.replace(GOOD, BAD) not in (read_all if version == 1 else read_stream)(connection)
    assert gateway.http("GET", "/v1/keys/k").body == value
