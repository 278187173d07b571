#!/usr/bin/env python3
"""Times bulk commands through one gateway into a ring on the emulated internet, and checks what they give.

Beside each, another client gets 200 keys a second, and its p99 is printed.
"""

import argparse
import asyncio
import hashlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
GATEWAY = "127.0.0.2"
BYSTANDER_KEYS = 5000
STEPS = ["import", "export", "changes", "diff", "count", "restore", "delete"]

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
parser.add_argument(
    "--programs", type=Path, default=ROOT / "target/release", help="has ringkeep and ringkeep-load"
)
parser.add_argument("--nodes", type=int, default=100, help="members")
parser.add_argument("--records", type=int, default=1_000_000, help="of 500 bytes each")
parser.add_argument("--uplink", type=int, default=100, help="a member's, in Mbit/s; the gateway has 1,000")
parser.add_argument("--port", type=int, default=15000, help="the first")
parser.add_argument("steps", nargs="*", default=STEPS, help="or batches:RATE, in keys a second")
ARGS = parser.parse_args()
RINGKEEP = str(ARGS.programs.resolve() / "ringkeep")
PORT = ARGS.port - 3


def line(number: int) -> str:
    return f'{{"key":"book/{number}","value":"{hashlib.shake_128(str(number).encode()).hexdigest(250)}"}}\n'


def write(name: str, numbers: range) -> int:
    """Returns the lines' digest."""
    with Path(name).open("w") as out:
        out.writelines(map(line, numbers))
    return digest(name)


def digest(name: str) -> int:
    with Path(name).open() as lines:
        return sum(hash(it.replace(',"change":"added"', "")) for it in lines)


def wait_for(test: Callable[[], object]) -> None:
    for _ in range(3000):
        with suppress(OSError):
            if test():
                return
        time.sleep(0.1)
    sys.exit("the ring did not form")


def start(stack: ExitStack, command: str, env: dict[str, str]) -> int:
    child = subprocess.Popen(
        command.split(), env=os.environ | env, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT
    )
    stack.callback(child.wait)
    stack.callback(child.terminate)
    return child.pid


def start_ring(stack: ExitStack) -> int:
    """Returns the gateway's process."""
    wan = json.loads((ROOT / "crates/load/data/wan.json").read_text())
    Path("wan.json").write_text(json.dumps(wan | {"uplink_mbit_s": ARGS.uplink}))
    host = f"--binary {RINGKEEP} --dir {Path.cwd()}/ring --nodes {ARGS.nodes} --base-port {ARGS.port}"
    start(
        stack,
        f"{RINGKEEP}-load host {host} --start-over 10 --network wan.json --machines {GATEWAY}=eu-west",
        {},
    )
    wait_for(lambda: "ready" in Path("ring/events").read_text())
    plan = json.loads(Path("ring/emulation.json").read_text())
    plan["wan"]["uplink_mbit_s"] = 1000
    Path("gateway.json").write_text(json.dumps(plan))
    http, resp, peer = (f"{GATEWAY}:{PORT + it}" for it in range(3))
    ports = f"--join 127.0.0.1:{ARGS.port + 2} --http {http} --resp {resp} --listen {peer} --advertise {peer}"
    env = {"RINGKEEP_EMULATE": "gateway.json", "RINGKEEP_DELAY_LINE": f"{Path.cwd()}/ring/delay-line"}
    gateway = start(stack, f"{RINGKEEP} node --gateway --data gateway --invite ring/invitation {ports}", env)
    wait_for(
        lambda: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{http}/readyz")
    )
    subprocess.run([RINGKEEP, "check", "--wait", "60"], stdout=subprocess.DEVNULL, check=False)
    return gateway


async def get_batches(rate: int, size: int, goes_on: Callable[[], bool]) -> str:
    """An open loop of `rate` keys a second."""
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def one(due: float) -> tuple[float, int]:
        body = json.dumps({"keys": [f"book/{random.randrange(keys)}" for _ in range(size)]})
        try:
            reader, writer = (
                idle.pop(0) if idle else await asyncio.open_connection(GATEWAY, PORT, limit=1 << 20)
            )
            head = f"POST /v1/batch/get HTTP/1.1\r\nHost: {GATEWAY}\r\nContent-Length: {len(body)}\r\n\r\n"
            writer.write((head + body).encode())
            length = re.findall(rb"(?i)content-length: (\d+)", await reader.readuntil(b"\r\n\r\n"))[0]
            served = (await reader.readexactly(int(length))).count(b'{"status":200')
            idle.append((reader, writer))
        except (OSError, asyncio.IncompleteReadError):
            served = 0
        return time.time() - due, size - served

    keys = BYSTANDER_KEYS if size == 1 else ARGS.records
    tasks: list[asyncio.Task[tuple[float, int]]] = []
    due = time.time()
    while not tasks or goes_on():
        await asyncio.sleep((due := due + size / rate) - time.time())
        tasks.append(asyncio.create_task(one(due)))
    results = sorted(await asyncio.gather(*tasks))
    p50, p99 = (1000 * results[len(results) * it // 100][0] for it in (50, 99))
    return f"gets {p50:.0f}/{p99:.0f} ms, {sum(failed for _, failed in results)} failed"


def cpu_seconds(gateway: int) -> list[float]:
    """The gateway's, and the machine's."""
    own = Path(f"/proc/{gateway}/stat").read_text().split()[13:15]
    user, nice, system, _, _, *interrupts = Path("/proc/stat").read_text().split()[1:8]
    return [sum(map(int, ticks)) / 100 for ticks in (own, [user, nice, system, *interrupts])]


def timed(gateway: int, step: str, records: int, command: str) -> str:
    began, before = time.time(), cpu_seconds(gateway)
    with Path("out").open("w") as out, Path("said").open("w") as said:
        child = subprocess.Popen([RINGKEEP, *command.split()], stdout=out, stderr=said)
    took, memory = 0.0, 0

    def goes_on() -> bool:
        nonlocal took, memory
        peaks = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text())
        took, memory = time.time() - began, max([memory, *map(int, peaks)])
        return child.poll() is None

    beside = asyncio.run(get_batches(200, 1, goes_on))
    if child.returncode:
        sys.exit(f"{step} failed: {Path('said').read_text()[-500:]}")
    cores = "/".join(
        f"{(now - then) / took:.1f}" for now, then in zip(cpu_seconds(gateway), before, strict=True)
    )
    print(
        f"{step}: {records / took:.0f}/s, {took:.1f} s, {memory >> 10} MiB, cores {cores}, {beside}",
        flush=True,
    )
    return Path("out").read_text()


def for_seconds(seconds: int) -> Callable[[], bool]:
    until = time.time() + seconds
    return lambda: time.time() < until


def run(gateway: int) -> None:
    count, added = ARGS.records, ARGS.records * 15 // 100
    write("few.jsonl", range(BYSTANDER_KEYS))
    subprocess.run([RINGKEEP, "import", "few.jsonl"], capture_output=True, check=True)
    whole = write("all.jsonl", range(count))
    print("idle:", asyncio.run(get_batches(200, 1, for_seconds(8))), flush=True)
    for step in ARGS.steps:
        if step == "import":
            timed(gateway, step, count, "import all.jsonl")
        elif step == "export":
            timed(gateway, step, count, "export --out whole.jsonl")
            assert digest("whole.jsonl") == whole
        elif step == "changes":
            day = write("day.jsonl", range(count, count + added))
            subprocess.run([RINGKEEP, "import", "day.jsonl"], capture_output=True, check=True)
            count, whole = count + added, whole + day
            timed(gateway, step, count, "export --since whole.jsonl --out changes.jsonl")
            assert digest("changes.jsonl") == day
        elif step == "diff":
            timed(gateway, step, count, "diff changes.jsonl")
        elif step == "count":
            found = int(timed(gateway, step, count, "count --prefix book/9"))
            assert found == sum(str(it)[0] == "9" for it in range(count))
        elif step == "restore":
            timed(gateway, step, ARGS.records, "import whole.jsonl")
        elif step == "delete":
            timed(gateway, step, count, "delete --yes --prefix book/9999")
        else:
            print(
                f"{step}:", asyncio.run(get_batches(int(step.split(":")[1]), 50, for_seconds(8))), flush=True
            )


with tempfile.TemporaryDirectory() as folder, ExitStack() as children:
    os.chdir(folder)
    os.environ.update(RINGKEEP_NODE=f"{GATEWAY}:{PORT}", XDG_STATE_HOME=folder)
    run(start_ring(children))
