#!/usr/bin/env python3
"""Times bulk commands through one gateway into a ring on the emulated internet, and checks what they give.

Each step's line has its rate, and that of its middle half; the gateway's traffic for a record; the command's
peak memory; the microseconds of CPU for a record, of the command, the gateway (its busiest threads) and the
machine; and the p50/p99 of another client's 200 gets a second.
"""

import argparse
import asyncio
import hashlib
import json
import os
import random
import re
import resource
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from meters import middle_rate, thread_times

ROOT = Path(__file__).resolve().parent.parent
OURS = '{"key":"book/'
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
parser.add_argument("--gateway", metavar="IP:PORT", help="use this local one's ring, which must be at rest")
parser.add_argument("--gateway-pid", type=int, help="its process")
parser.add_argument("--seconds", type=int, default=600, help="stop a step that takes longer")
parser.add_argument("steps", nargs="*", default=STEPS, help="or batches:RATE, in keys a second")
ARGS = parser.parse_args()
RINGKEEP = str(ARGS.programs.resolve() / "ringkeep")
GATEWAY, _, PORT_TEXT = (ARGS.gateway or f"127.0.0.2:{ARGS.port - 3}").partition(":")
PORT = int(PORT_TEXT)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def line(number: int) -> str:
    return f'{{"key":"book/{number}","value":"{hashlib.shake_128(str(number).encode()).hexdigest(250)}"}}\n'


def write(name: str, numbers: range) -> int:
    """Returns the lines' digest."""
    with Path(name).open("w") as out:
        out.writelines(map(line, numbers))
    return digest(name)


def digest(name: str, of_ours: bool = True) -> int:
    with Path(name).open() as lines:
        unmarked = (it.strip().replace(',"change":"added"', "") for it in lines)
        return sum(hash(it) for it in unmarked if it.startswith(OURS) == of_ours)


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
    wait_for(lambda: OPENER.open(f"http://{http}/readyz"))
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


def cpu_times(gateway: int) -> Counter[str]:
    """In microseconds: of the commands that have ended, the machine, and the gateway's threads by name."""
    user, nice, system, _, _, *interrupts = Path("/proc/stat").read_text().split()[1:8]
    commands = resource.getrusage(resource.RUSAGE_CHILDREN)
    times = thread_times(gateway)
    times["gateway"] = times.total()
    times["machine"] = 10_000 * sum(map(int, [user, nice, system, *interrupts]))
    times["command"] = int(1e6 * (commands.ru_utime + commands.ru_stime))
    return times


def note_progress(progress: list[tuple[float, int]]) -> None:
    """How many bytes the gateway has exchanged with members."""
    with suppress(OSError), OPENER.open(f"http://{GATEWAY}:{PORT}/metrics", timeout=1) as reply:
        counts = re.findall(r"(?m)^ringkeep_peer_(?:sent|received)_bytes_total (\d+)", reply.read().decode())
        progress.append((time.time(), sum(map(int, counts))))


def timed(gateway: int, step: str, command: str, records: int | None = None) -> dict[str, int]:
    """Returns the command's summary, which counts the records unless they are given."""
    progress: list[tuple[float, int]] = []
    note_progress(progress)
    began, before = time.time(), cpu_times(gateway)
    with Path("out").open("w") as out, Path("said").open("w") as said:
        child = subprocess.Popen([RINGKEEP, *command.split(), "--json"], stdout=out, stderr=said)
    took, memory = 0.0, 0

    def goes_on() -> bool:
        nonlocal took, memory
        peaks = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text())
        took, memory = time.time() - began, max([memory, *map(int, peaks)])
        if took > ARGS.seconds:
            child.terminate()
            child.wait()
        return child.poll() is None

    def watch() -> None:
        while child.returncode is None:
            time.sleep(0.2)
            note_progress(progress)

    watcher = threading.Thread(target=watch)
    watcher.start()
    beside = asyncio.run(get_batches(200, 1, goes_on))
    watcher.join()
    # A node renews its counts each second.
    time.sleep(1.1)
    note_progress(progress)
    if child.returncode:
        sys.exit(f"{step} failed after {took:.0f} s, {beside}: {Path('said').read_text()[-600:]}")
    summary: dict[str, int] = {} if step == "diff" else json.loads(Path("out").read_text())
    records = records or summary["records"]
    used = {name: f"{name} {us / records:.1f}" for name, us in (cpu_times(gateway) - before).most_common()}
    command, whole, machine = (used.pop(it) for it in ("command", "gateway", "machine"))
    print(
        f"{step}: {records / took:.0f}/s, middle {middle_rate(progress, records):.0f}, {took:.1f} s, "
        f"{(progress[-1][1] - progress[0][1]) // records} B, {memory >> 10} MiB, "
        f"{command}, {whole} ({', '.join(list(used.values())[:3])}), {machine}, {beside}",
        flush=True,
    )
    return summary


def for_seconds(seconds: int) -> Callable[[], bool]:
    until = time.time() + seconds
    return lambda: time.time() < until


def run(gateway: int) -> None:
    count, added = ARGS.records, ARGS.records * 15 // 100
    write("few.jsonl", range(BYSTANDER_KEYS))
    subprocess.run([RINGKEEP, "import", "few.jsonl"], capture_output=True, check=True)
    fresh, whole = write("all.jsonl", range(count)), digest("few.jsonl")
    others = None
    print("idle:", asyncio.run(get_batches(200, 1, for_seconds(8))), flush=True)
    for step in ARGS.steps:
        if step == "import":
            timed(gateway, step, "import all.jsonl")
            whole = fresh
        elif step == "export":
            timed(gateway, step, "export --out whole.jsonl")
            earlier, others = others, digest("whole.jsonl", of_ours=False)
            assert digest("whole.jsonl") == whole
            assert earlier in (None, others)
        elif step == "changes":
            day = write("day.jsonl", range(count, count + added))
            subprocess.run([RINGKEEP, "import", "day.jsonl"], capture_output=True, check=True)
            count, whole = count + added, whole + day
            timed(gateway, step, "export --since whole.jsonl --out changes.jsonl", count)
            assert digest("changes.jsonl") == day
        elif step == "diff":
            timed(gateway, step, "diff changes.jsonl", count)
        elif step == "count":
            found = timed(gateway, step, "count --prefix book/9", count)["records"]
            assert found == sum(str(it)[0] == "9" for it in range(count))
        elif step == "restore":
            timed(gateway, step, "import whole.jsonl")
        elif step == "delete":
            timed(gateway, step, "delete --yes --prefix book/9999", count)
        else:
            print(
                f"{step}:", asyncio.run(get_batches(int(step.split(":")[1]), 50, for_seconds(8))), flush=True
            )


with tempfile.TemporaryDirectory() as folder, ExitStack() as children:
    os.chdir(folder)
    os.environ.update(RINGKEEP_NODE=f"{GATEWAY}:{PORT}", XDG_STATE_HOME=folder)
    run(ARGS.gateway_pid or start_ring(children))
