"""Releases in stages, with the real apt, dpkg and unattended-upgrade in a root of their own. Needs root."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from hashlib import md5
from pathlib import Path
from typing import Any

import pytest
from harness import RINGKEEP, ROOT, Node, free_ports, run, running, wait_for
from lab import Lab, is_listening

KEY = "packages@example.org"
CURRENT = run(RINGKEEP, "--version").split()[1].decode()
UPGRADE = "/usr/libexec/ringkeep-apt-source/upgrade"
MACHINES = [md5(str(number).encode()).hexdigest() for number in range(200)]
# This machine's programs, with none of its sources of packages.
ENTER_ROOT = """
set -e
mount -t tmpfs none "$1" && cd "$1" && mkdir upper work root
mount -t overlay none -o lowerdir=/,upperdir=upper,workdir=work root
mount --rbind /dev root/dev && mount --rbind /proc root/proc && mount --bind "$2" root/mnt
rm -rf root/etc/apt/*.d/* root/etc/apt/sources.list root/var/lib/apt/lists/* root/etc/machine-id
exec chroot root sh -c 'echo ready && exec sleep 600'
"""


@dataclass
class Repository:
    folder: Path
    url: str

    def publish(self, *action: object, node: Node | None = None) -> subprocess.CompletedProcess[str]:
        command = [ROOT / "packaging/publish-apt.sh", self.folder / "apt", self.url, KEY, *action]
        settings = {
            "GNUPGHOME": str(self.folder / "keys"),
            "PATH": f"{RINGKEEP.parent}:{os.environ['PATH']}",
            "RINGKEEP_NODE": (node or Node(free_ports(1))).url,
        }
        return subprocess.run(list(map(str, command)), env=settings, capture_output=True, text=True)

    def package(self, version: str) -> Path:
        tree = self.folder / version
        (tree / "DEBIAN").mkdir(parents=True, exist_ok=True)
        (tree / "DEBIAN/control").write_text(
            f"Package: ringkeep\nVersion: {version}\nArchitecture: all\n"
            f"Maintainer: Example Archive <{KEY}>\nDescription: a release\n"
        )
        # With that, dpkg remembers a package that has been removed.
        (tree / "DEBIAN/postrm").write_text("#!/bin/sh\n")
        (tree / "DEBIAN/postrm").chmod(0o755)
        run("dpkg-deb", "--build", tree, self.folder / f"{version}.deb")
        return self.folder / f"{version}.deb"

    def release(self, *versions: str) -> None:
        result = self.publish(*map(self.package, versions))
        assert result.returncode == 0, result.stderr


@dataclass
class Machine:
    pid: int

    def shell(self, script: str) -> str:
        enter = ["nsenter", f"--target={self.pid}", "--mount", "--root", "--wd"]
        settings = ["env", "-i", "PATH=/usr/sbin:/usr/bin:/sbin:/bin", "DEBIAN_FRONTEND=noninteractive"]
        return run(*enter, *settings, "sh", "-ec", script).decode()

    def subscribe(self, version: str) -> None:
        self.shell(f"dpkg -i /mnt/apt/ringkeep-apt-source.deb /mnt/{version}.deb")

    def after_a_night(self) -> str:
        self.shell("apt-get update --error-on=any")
        return self.after_the_timers()

    def after_the_timers(self) -> str:
        """The system's, and then the source package's, once it has one."""
        self.shell(f"unattended-upgrade; [ ! -e {UPGRADE} ] || {UPGRADE}")
        return self.version()

    def version(self) -> str:
        return self.shell("dpkg-query --show --showformat '${Version}' ringkeep")

    def offered(self, version: str) -> set[str]:
        """The IDs under which apt would install that version."""
        candidates = self.shell(f"""
            apt-get update -qq --error-on=any
            for id in {" ".join(MACHINES)}; do
                echo $id >/etc/machine-id && /usr/libexec/ringkeep-apt-source/choose-release
                apt-cache policy ringkeep | sed -n 's/ *Candidate: //p'
            done""")
        return {name for name, its in zip(MACHINES, candidates.split(), strict=True) if its == version}


@pytest.fixture
def repository(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Repository]:
    folder, port = tmp_path_factory.mktemp("apt"), free_ports(1)
    (folder / "keys").mkdir(mode=0o700)
    gpg = ["gpg", "--homedir", folder / "keys", "--batch", "--passphrase="]
    run(*gpg, "--quick-generate-key", f"Example Archive <{KEY}>", "ed25519", "sign", "never")
    server = ["python3", "-m", "http.server", "--bind=127.0.0.1", f"--directory={folder}", str(port)]
    with running(server, folder / "server.log"):
        wait_for(lambda: is_listening(Node(port)), "the web server")
        yield Repository(folder, f"http://127.0.0.1:{port}/apt")
    run("gpgconf", "--homedir", folder / "keys", "--kill", "all")


@pytest.fixture
def machine(repository: Repository, tmp_path_factory: pytest.TempPathFactory, stack: ExitStack) -> Machine:
    folder = tmp_path_factory.mktemp("machine")
    command = ["unshare", "--mount", "sh", "-c", ENTER_ROOT, "sh", folder, repository.folder]
    log = repository.folder / "machine.log"
    process = stack.enter_context(running(command, log))
    wait_for(lambda: log.read_text() or process.poll() is not None, "a root")
    assert log.read_text() == "ready\n"
    return Machine(process.pid)


def test_a_release_reaches_a_hundredth_a_tenth_and_then_all(
    repository: Repository, machine: Machine, lab: Lab
) -> None:
    node = lab.form(3)[0]
    repository.release("0.1.0")
    machine.subscribe("0.1.0")
    repository.release(CURRENT)
    first = machine.offered(CURRENT)
    assert len(first) < 8

    assert f"{CURRENT} is offered to 10%" in repository.publish("--promote", node=node).stdout
    second = machine.offered(CURRENT)
    assert first < second
    assert 8 <= len(second) <= 35
    machine.shell(f"echo {min(set(MACHINES) - second)} >/etc/machine-id")
    assert machine.after_a_night() == "0.1.0"

    assert f"{CURRENT} is offered to 100%" in repository.publish("--promote", node=node).stdout
    assert machine.after_a_night() == CURRENT
    assert repository.publish("--promote", node=node).stderr == "no release is under way\n"


def test_a_release_that_only_crashes_is_not_promoted_and_its_fix_reaches_those_who_took_it(
    repository: Repository, machine: Machine, lab: Lab
) -> None:
    node = lab.form(3)[0]
    repository.release(CURRENT)
    machine.subscribe(CURRENT)
    repository.release("9.0.0")
    victims = machine.offered("9.0.0")
    assert 0 < len(victims) < 5
    machine.shell(f"echo {min(victims)} >/etc/machine-id")
    assert machine.after_a_night() == "9.0.0"

    refusal = repository.publish("--promote", node=node)
    assert (refusal.returncode, refusal.stderr.splitlines()[0]) == (4, "9.0.0 stays at 1%:")
    assert "the ring can't be read" in repository.publish("--promote").stderr
    assert "promote or withdraw it first" in repository.publish(repository.package("9.0.1")).stderr

    assert repository.publish("--withdraw", "9.0.0").returncode == 0
    repository.release("9.0.1")
    assert machine.offered("9.0.1") == set(MACHINES)
    machine.shell(f"dpkg -i /mnt/{CURRENT}.deb && echo {min(victims)} >/etc/machine-id")
    assert machine.after_a_night() == CURRENT


def test_a_release_that_is_withdrawn_after_the_lists_were_fetched_is_not_installed(
    repository: Repository, machine: Machine
) -> None:
    repository.release("8.0.0")
    machine.subscribe("8.0.0")
    repository.release("9.0.0")
    machine.shell(f"echo {min(machine.offered('9.0.0'))} >/etc/machine-id && apt-get update")
    assert "Candidate: 9.0.0" in machine.shell("apt-cache policy ringkeep")
    assert repository.publish("--withdraw", "9.0.0").returncode == 0
    assert machine.after_the_timers() == "8.0.0"


def test_another_repository_on_the_same_host_keeps_its_upgrades(
    repository: Repository, machine: Machine
) -> None:
    repository.release("0.9.0")
    machine.subscribe("0.9.0")
    (mirror := repository.folder / "mirror").mkdir()
    (mirror / "Packages").write_text(
        "Package: other\nVersion: 2\nArchitecture: all\nFilename: other.deb\nSize: 1\n"
    )
    source = f"deb [trusted=yes] {repository.url.removesuffix('apt')}mirror ./"
    machine.shell(f"echo '{source}' >/etc/apt/sources.list && apt-get update && {UPGRADE}")
    assert "Candidate: 2" in machine.shell("apt-cache policy other")


def test_the_fix_for_a_release_that_all_have_goes_in_stages(repository: Repository, machine: Machine) -> None:
    repository.release("0.9.0")
    machine.subscribe("0.9.0")
    withdrawal = repository.publish("--withdraw", "0.9.0")
    repository.release("0.9.1")
    assert len(machine.offered("0.9.1")) < 8
    assert (withdrawal.returncode, "has reached everyone" in withdrawal.stderr) == (2, True)


def test_a_machine_that_is_behind_takes_one_release_a_night(repository: Repository, machine: Machine) -> None:
    repository.release("0.9.0", "0.9.1", "0.10.0")
    machine.subscribe("0.9.0")
    assert [machine.after_a_night() for _ in range(3)] == ["0.9.1", "0.10.0", "0.10.0"]

    repository.release("0.11.0")
    machine.shell("dpkg --purge ringkeep && apt-get update && apt-get install -y ringkeep")
    assert machine.after_a_night() == "0.10.0"
    machine.shell("dpkg -i /mnt/0.9.0.deb && dpkg --remove ringkeep")
    machine.shell(f"{UPGRADE} && [ ! -e /var/lib/dpkg/info/ringkeep.md5sums ] && apt-get install -y ringkeep")
    assert machine.version() == "0.10.0"
    machine.shell("dpkg --remove ringkeep-apt-source && apt-get update --error-on=any")


def test_a_machine_that_subscribed_before_there_were_stages_joins_them(
    repository: Repository, machine: Machine
) -> None:
    old = repository.folder / "old"
    old.mkdir()
    run("tar", "-xC", old, stdin=run("git", "-C", ROOT, "archive", "030ce414", "packaging", "LICENSE"))
    packages = [repository.package(version) for version in ("0.4.0", "0.4.1")]
    arguments = [repository.folder / "apt", repository.url, KEY, *packages]
    run("env", f"GNUPGHOME={repository.folder / 'keys'}", old / "packaging/publish-apt.sh", *arguments)
    machine.subscribe("0.4.0")
    repository.release("0.5.0")
    assert [machine.after_a_night() for _ in range(3)] == ["0.4.1", "0.4.1", "0.4.1"]


def test_a_release_whose_nodes_are_lost_is_not_promoted(lab: Lab) -> None:
    node = lab.form(4)[0]
    lab.stop(3)
    wait_for(lambda: node.http("GET", "/v1/ring").json["lost"], "the loss to be known")
    ring = node.http("GET", "/v1/ring").json
    assert [lost["version"] for lost in ring["lost"]] == [CURRENT]

    def objections(running: int, lost: int, subscribers: int | None = None, **changes: Any) -> list[str]:
        versions = {"9.0.0": running, CURRENT: 20_000 - running}
        losses = [{**ring["lost"][0], "version": "9.0.0"}] * lost + ring["lost"] * (100 - lost)
        large = {**ring, "ok": True, "nodes": 20_000, "versions": versions, "lost": losses, **changes}
        names = ["--arg", "version", "9.0.0", "--argjson", "share", 1]
        names += ["--argjson", "subscribers", json.dumps(subscribers)]
        judge = ["jq", "-r", *names, "-f", ROOT / "packaging/objections.jq"]
        return run(*judge, stdin=json.dumps(large).encode()).decode().splitlines()

    assert objections(running=185, lost=2) == []
    assert objections(running=120, lost=1) == ["120 nodes run 9.0.0, and about 200 were offered it"]
    assert objections(running=120, lost=1, subscribers=12_000) == []
    assert objections(running=185, lost=9) == [
        "9 of the last 100 lost nodes ran 9.0.0, where 1 would be usual"
    ]
    assert objections(running=185, lost=2, ok=False) == ["some ranges take no reads or writes"]
