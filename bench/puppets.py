"""What the scripts share that put one real node among `ringkeep-puppets`."""

import argparse
import re
import subprocess
import urllib.request
from pathlib import Path

RELEASE = Path(__file__).resolve().parent.parent / "target/release"
# The real node's.
IP, PORT, HTTP = "198.18.0.1", 7502, "127.0.0.1:7500"


def enter_network(parser: argparse.ArgumentParser) -> None:
    if subprocess.run(["ip", "route"], capture_output=True, check=True).stdout:
        parser.error("run it under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["ip", "address", "add", f"{IP}/15", "dev", "lo"], check=True)
    # One load stands for many clients. Past half of these ports, each of its connects would search them all.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("8000 65535")


def metrics() -> dict[str, float]:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{HTTP}/metrics"
        ) as page:
            text = page.read().decode()
    except OSError:
        return {}
    return {name: float(value) for name, value in re.findall(r"^ringkeep_(\S+) (\S+)$", text, re.MULTILINE)}


def mebibytes(pid: int, field: str) -> float:
    return round(int(re.findall(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024, 1)
