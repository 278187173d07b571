"""Rings that a test builds node by node."""

import json
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness import RINGKEEP, Node, free_ports, run, running, wait_for


class Lab:
    """A ring, built node by node on an emulated network. `stack` clears it away."""

    def __init__(self, folder: Path, stack: ExitStack, replicas: int = 3) -> None:
        self.folder, self.stack = folder, stack
        self.nodes: list[Node] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        # By a node's index.
        self.environments: dict[int, list[str]] = {}
        self.founder, self.invitation = folder / "n0", folder / "ring.invite"
        stack.callback(run, "rm", "-rf", folder)
        run(RINGKEEP, "init", "--data", self.founder, f"--replicas={replicas}")
        run(RINGKEEP, "invite", "--data", self.founder, "--out", self.invitation)
        self.emulate()

    def emulate(self, **network: object) -> None:
        draft = self.folder / "network.new"
        draft.write_text(json.dumps({"watch": True, **network}))
        draft.rename(self.folder / "network.json")
        time.sleep(0.2)

    def start(self, index: int, *flags: object) -> subprocess.Popen[bytes]:
        node, data = self.nodes[index], self.folder / f"n{index}"
        command = [
            *("env", f"RINGKEEP_EMULATE={self.folder / 'network.json'}", *self.environments.get(index, [])),
            *(RINGKEEP, "node"),
            *(f"--data={data}", f"--host=h{index}", f"--listen={node.peer_addr}"),
            *(f"--http=127.0.0.1:{node.http_port}", f"--resp=127.0.0.1:{node.resp_port}", *flags),
        ]
        process = self.stack.enter_context(running(command, data.with_suffix(".log")))
        self.stack.callback(process.kill)
        return process

    def add(self, *flags: object) -> Node:
        # A node that is stopped will want its ports again.
        promised = (it.http_port + offset for it in self.nodes for offset in range(3))
        index, node = len(self.nodes), Node(free_ports(3, promised))
        self.nodes.append(node)
        join = [f"--invite={self.invitation}", f"--join={self.nodes[0].peer_addr}"] if index else []
        self.processes.append(self.start(index, *join, *flags))
        wait_for(lambda: is_listening(node), "a node's port", 20)
        return node

    def stop(self, index: int) -> None:
        self.processes[index].terminate()
        self.processes[index].wait(20)

    def form(self, nodes: int, *flags: object) -> list[Node]:
        for _ in range(nodes):
            self.add(*flags)
        wait_for(lambda: all(node.is_ready() for node in self.nodes), "the nodes", 30)
        wait_for(lambda: is_sound(self.nodes[0], nodes), "a sound ring", 30)
        return self.nodes


def is_listening(node: Node) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", node.http_port)) == 0


def is_sound(node: Node, nodes: int) -> bool:
    check = node.http("GET", "/v1/check").json
    return bool(check.get("ok") and check["nodes"] == nodes)


def internet(round_trip_ms: int, uplink_mbit_s: int) -> dict[str, object]:
    lossless = {"regions": ["a"], "share": [1], "jitter_ms": 0, "loss_percent": 0}
    return {**lossless, "round_trip_ms": [[round_trip_ms]], "uplink_mbit_s": uplink_mbit_s}


def cut(lab: Lab, some: list[Node], others: list[Node]) -> None:
    pairs = [(one.http_port + 2, other.http_port + 2) for one in some for other in others]
    lab.emulate(blocked=[*pairs, *(pair[::-1] for pair in pairs)])
