#!/usr/bin/env python3
"""Times each client interface of a local ring of three, with and without TLS, on short and long values.

It needs h2load, redis-benchmark and openssl, and the Python client installed or in PYTHONPATH. Each protocol
keeps 64 keys in flight. The command and the Python client make one call at a time. A cell has thousands of
keys a second, and the microseconds of CPU for each of the nodes and of the client, of gets and then of puts.
A refusal fails the run, and so does a wrong value when all are read back.
"""

import argparse
import json
import os
import random
import re
import secrets
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import cache, partial
from itertools import accumulate
from pathlib import Path

from meters import children_time, thread_times
from ringkeep import Client, Put

IN_FLIGHT, TOGETHER = 64, 16
# As redis-benchmark names them.
KEYS = [f"key:{number:012}" for number in range(2000)]
ZIPF = list(accumulate(rank**-0.99 for rank in range(1, len(KEYS) + 1)))

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--binary", type=lambda text: Path(text).resolve(), default="target/release/ringkeep")
parser.add_argument("--value-bytes", type=int, nargs="+", default=[500, 65536])
parser.add_argument("--seconds", type=int, default=2, help="of each measure")
parser.add_argument("--schemes", nargs="+", choices=["http", "https"], default=["http", "https"])
parser.add_argument("--port", type=int, default=7600)
args = parser.parse_args()


@cache
def opener() -> urllib.request.OpenerDirector:
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="cert.pem"))
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), trust)


def fetch(url: str, value: str | None = None) -> str:
    request = urllib.request.Request(url, value.encode() if value else None, method="PUT" if value else "GET")
    with opener().open(request) as reply:
        return str(reply.read().decode())


def h2load(flags_of_each: list[list[str]]) -> int:
    """Each client is a process, as those of one would all ask for the same key at once."""
    command = ["h2load", f"--duration={args.seconds}"]
    clients = [subprocess.Popen(command + it, stdout=subprocess.PIPE, text=True) for it in flags_of_each]
    said = "".join(client.communicate()[0] for client in clients)
    counts = re.findall(r"(\d+) succeeded, 0 failed, 0 errored", said)
    assert len(counts) == len(clients), said
    return sum(map(int, counts))


def singly(base: str, streams: int, value: str, is_put: bool) -> int:
    Path("value").write_text(value)
    flags = ["--h1"] * (streams == 1) + ["--data=value", "--header=:method: PUT"] * is_put
    for client in range(IN_FLIGHT // streams):
        urls = (f"{base}/v1/keys/{key}\n" for key in random.choices(KEYS, cum_weights=ZIPF, k=2000))
        Path(f"urls-{client}").write_text("".join(urls))
    return h2load([[*flags, f"-m{streams}", f"-iurls-{client}"] for client in range(IN_FLIGHT // streams)])


def in_batches(base: str, value: str, is_put: bool) -> int:
    for client in range(IN_FLIGHT // TOGETHER):
        keys = random.sample(KEYS, TOGETHER)
        body = {"records": [{"key": key, "value": value} for key in keys]} if is_put else {"keys": keys}
        Path(f"batch-{client}").write_text(json.dumps(body))
    url = f"{base}/v1/batch/{'put' if is_put else 'get'}"
    return TOGETHER * h2load([["--h1", f"-dbatch-{client}", url] for client in range(IN_FLIGHT // TOGETHER)])


def by_redis(base: str, value: str, is_put: bool) -> int:
    count: int = args.seconds * 5 * 10**8 // (len(value) + 5000) // (4 if is_put else 1)
    flags = (
        f"-q -p {args.port + 1} -c {IN_FLIGHT // TOGETHER} -P {TOGETHER} -r {len(KEYS)} -n {count}".split()
    )
    flags += ["--tls", "--cacert", "cert.pem"] * base.startswith("https")
    command = ["SET", "key:__rand_int__", value] if is_put else ["GET", "key:__rand_int__"]
    subprocess.run(["redis-benchmark", *flags, *command], capture_output=True, check=True)
    return count


def repeat(call: Callable[[list[str]], None], together: int = 1) -> int:
    count, until = 0, time.monotonic() + args.seconds
    while time.monotonic() < until:
        call(random.sample(KEYS, together) if together > 1 else random.choices(KEYS, cum_weights=ZIPF))
        count += together
    return count


def by_command(base: str, value: str, is_put: bool) -> int:
    def call(keys: list[str]) -> None:
        line = [args.binary, "put" if is_put else "get", *keys, "--node", base, "--ca-file", "cert.pem"]
        done = subprocess.run(line, input=value if is_put else "", capture_output=True, text=True, check=True)
        assert is_put or done.stdout == value

    return repeat(call)


def by_python(base: str, together: int, text: str, is_put: bool) -> int:
    def call(keys: list[str]) -> None:
        if not is_put:
            records = ring.get_many(keys) if together > 1 else [ring.get(keys[0])]
            assert all(it and it.value == value for it in records)
        elif together > 1:
            ring.put_many([Put(key, value) for key in keys])
        else:
            ring.put(keys[0], value)

    value = text.encode()
    with Client(base, ca_file="cert.pem") as ring:
        return repeat(call, together)


def client_time() -> float:
    return children_time() + 1e6 * time.process_time()


def timed(load: Callable[[bool], int], is_put: bool, nodes: list[int]) -> str:
    before, began = sum(thread_times(pid).total() for pid in nodes), time.monotonic()
    own, count = client_time(), load(is_put)
    took, used = time.monotonic() - began, sum(thread_times(pid).total() for pid in nodes) - before
    return f"{count / took / 1000:.3g}k {used / count:.0f}+{(client_time() - own) / count:.0f}"


def measure(base: str, value: str, nodes: list[int]) -> str:
    for key in KEYS:
        fetch(f"{base}/v1/keys/{key}", value)
    loads = {
        "redis": partial(by_redis, base, value),
        "http1": partial(singly, base, 1, value),
        "http2": partial(singly, base, TOGETHER, value),
        "batch": partial(in_batches, base, value),
        "command": partial(by_command, base, value),
        "python": partial(by_python, base, 1, value),
        "python-batch": partial(by_python, base, IN_FLIGHT, value),
    }
    cells = [f"{name} {timed(it, False, nodes)}, {timed(it, True, nodes)}" for name, it in loads.items()]
    assert all(fetch(f"{base}/v1/keys/{key}") == value for key in KEYS)
    assert not re.search(r'outcome="(refused|unknown)".*} [1-9]', fetch(f"{base}/metrics"))
    return "; ".join(cells)


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.environ["XDG_STATE_HOME"] = folder
    certify = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem"
    )
    names = "-subj /CN=localhost -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(f"{certify} {names}".split(), capture_output=True, check=True)
    for scheme in args.schemes:
        flags = f"--tls-cert {folder}/cert.pem --tls-key {folder}/key.pem" * (scheme == "https")
        ring = f"dev --dir {scheme} --nodes 3 --replicas 3 --base-port {args.port} -- {flags}"
        with subprocess.Popen([args.binary, *ring.split()], stdout=subprocess.PIPE) as dev:
            try:
                base = f"{scheme}://127.0.0.1:{args.port}"
                assert any(line.startswith((b"ready", b"started")) for line in dev.stdout or [])
                check = [args.binary, "check", "--wait", "60", "--node", base, "--ca-file", "cert.pem"]
                subprocess.run(check, capture_output=True, check=True)
                listings = Path(f"/proc/{dev.pid}/task").glob("*/children")
                nodes = [int(pid) for it in listings for pid in it.read_text().split()]
                for length in args.value_bytes:
                    print(scheme, length, measure(base, secrets.token_hex(length // 2), nodes), flush=True)
            finally:
                dev.terminate()
