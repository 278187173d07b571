"""A member is put back to before some puts that a minority missed. Those who have them drop its datagrams."""

import hashlib
import platform
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field

import pytest
import redis
from harness import RINGKEEP, Node, wait_for
from hypervisor import Guest
from lab import Lab, is_sound

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="restores x86-64 registers")

GUEST = 1
# Each takes datagrams of its own. The first few are asked for.
PUTS, ASKED = 68, 8


def id_of(key: str) -> int:
    return int.from_bytes(hashlib.sha256(key.encode()).digest()[:16])


@dataclass
class Stage:
    lab: Lab
    guest: Guest
    gateway: Node
    informed: list[Node]
    laggards: list[Node]
    keys: list[str] = field(default_factory=list)
    cursor: str = ""
    followed: set[str] = field(default_factory=set)

    def cut_laggards_from(self, others: list[Node]) -> None:
        pairs = [(one.http_port + 2, other.http_port + 2) for one in self.laggards for other in others]
        self.lab.emulate(blocked=[*pairs, *(pair[::-1] for pair in pairs)])

    def forget_puts(self, owner: Node) -> bool:
        wait_for(lambda: is_sound(self.gateway, len(self.lab.nodes) - 1), "a sound ring")
        ranges = [it for it in owner.http("GET", "/v1/status").json["ranges"] if it["owning"]]
        start, end = int(ranges[0]["start"], 16), int(ranges[0]["end"], 16)
        candidates = (f"{time.time_ns()}-{n}" for n in range(10**7))
        owned = (key for key in candidates if 0 < (id_of(key) - start) % 2**128 <= (end - start) % 2**128)
        keys = [next(owned) for _ in range(PUTS)]
        self.keys, self.cursor = keys[:ASKED], self.gateway.http("GET", "/v1/changes").json["cursor"]
        # The gateway learns the route.
        assert batch(self)
        snapshot = self.guest.save()
        if snapshot is None:
            return False
        time.sleep(1)
        self.cut_laggards_from([self.lab.nodes[GUEST], *self.informed])
        for key in keys:
            assert self.informed[0].http("PUT", f"/v1/keys/{key}", b"first").status == 201
        is_restored = self.guest.restore(snapshot)
        self.cut_laggards_from(self.informed if is_restored else [])
        return is_restored


# Each of these makes a first request, and returns whether the answer left a put out.


def create(it: Stage) -> bool:
    return it.gateway.http("PUT", f"/v1/keys/{it.keys[0]}", b"second", {"If-None-Match": "*"}).status == 201


def get(it: Stage) -> bool:
    return it.gateway.http("GET", f"/v1/keys/{it.keys[0]}").status == 404


def batch(it: Stage) -> bool:
    reply = it.gateway.http("POST", "/v1/batch/get", {"keys": it.keys})
    return reply.status == 200 and any(result["status"] == 404 for result in reply.json["results"])


def listing(it: Stage) -> bool:
    at = f"{id_of(it.keys[0]):032x}"
    reply = it.gateway.http("GET", f"/v1/keys?cursor={at}&last={at}")
    return reply.status == 200 and not reply.json["records"]


def mget(it: Stage) -> bool:
    try:
        return None in it.gateway.redis().mget(it.keys)
    except redis.ResponseError:
        return False


def scan(it: Stage) -> bool:
    try:
        return not set(it.keys) <= set(it.gateway.redis(decode_responses=True).scan_iter(count=1000))
    except redis.ResponseError:
        return False


def export(it: Stage) -> bool:
    command = [str(RINGKEEP), "export", "--node", it.gateway.url]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.returncode == 0 and not all(f'"{key}"' in done.stdout for key in it.keys)


def feed(it: Stage) -> bool:
    """A follower may get them later, so it is judged once the ring has healed."""
    for _ in range(2):
        follow(it)
    return False


def all_at_once(it: Stage) -> bool:
    with ThreadPoolExecutor(len(ASKS)) as pool:
        return any(pool.map(lambda ask: ask(it), ASKS))


ASKS = (create, get, batch, listing, mget, scan, export, feed)


def follow(it: Stage) -> bool:
    """Whether it has had every put."""
    reply = it.gateway.http("GET", f"/v1/changes?cursor={it.cursor}")
    if reply.status == 200:
        it.cursor = reply.json["cursor"]
        it.followed.update(change["key"] for change in reply.json["changes"])
    return it.followed >= set(it.keys)


@pytest.fixture(scope="module")
def stage(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stage]:
    replicas, folder = request.param, tmp_path_factory.mktemp("snapshots")
    with ExitStack() as stack:
        lab, guest = Lab(folder, stack, replicas), Guest(folder, folder / f"n{GUEST}")
        lab.environments[GUEST] = guest.environment
        rest = [node for index, node in enumerate(lab.form(replicas)) if index != GUEST]
        guest.pid, gateway = lab.processes[GUEST].pid, lab.add("--gateway")
        wait_for(gateway.is_ready, "the gateway")
        yield Stage(lab, guest, gateway, rest[: replicas // 2], rest[replicas // 2 :])


@pytest.mark.parametrize(
    ("stage", "role", "ask"),
    [
        *((3, "owner", ask) for ask in ASKS),
        (3, "member", get),
        (3, "member", all_at_once),
        (7, "owner", create),
        (7, "member", all_at_once),
    ],
    indirect=["stage"],
    scope="module",
)
def test_no_put_is_left_out_or_lost(stage: Stage, role: str, ask: Callable[[Stage], bool]) -> None:
    owner = stage.lab.nodes[GUEST] if role == "owner" else stage.informed[0]
    assert any(stage.forget_puts(owner) for _ in range(8)), "no snapshot could be taken and restored"
    is_wrong = ask(stage)
    time.sleep(4)
    stage.lab.emulate()
    try:
        wait_for(lambda: is_sound(stage.gateway, len(stage.lab.nodes) - 1), "a healed ring")
    except AssertionError as error:
        error.add_note(str(stage.gateway.http("GET", "/v1/check").json))
        raise
    assert not is_wrong
    assert [stage.gateway.http("GET", f"/v1/keys/{key}").body for key in stage.keys] == [b"first"] * ASKED
    wait_for(lambda: follow(stage), "the follower to have every put", 20)
