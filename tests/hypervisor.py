"""Puts a node back as a hypervisor would: its memory, folder and clocks, and the count in its memfd.

So none of the node's own detectors can tell, and only its peers can. Threads and open files must not change.
"""

import ctypes
import os
import signal
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import run

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
GETREGS, SETREGS, DETACH, SEIZE, ALL_THREADS = 12, 13, 17, 0x4206, 0x40000000
PIDFD_GETFD, PAGE = 438, 4096
Registers = ctypes.c_long * 27
RESULT, SYSTEM_CALL, ERESTART_RESTARTBLOCK, EINTR = 10, 15, 516, 4


@dataclass
class Snapshot:
    taken_at: float
    registers: dict[int, list[int]]
    pages: dict[int, bytes]
    files: dict[Path, bytes]
    count: int


class Guest:
    def __init__(self, folder: Path, data: Path) -> None:
        self.data, self.lost_time, library = data, folder / "lost-time", folder / "guest_clock.so"
        source = Path(__file__).with_name("guest_clock.c")
        run("cc", "-O2", "-Wall", "-Wextra", "-Werror", "-shared", "-fPIC", source, "-o", library)
        self.lost_time.write_bytes(bytes(8))
        self.environment = [f"LD_PRELOAD={library}", f"LOST_TIME={self.lost_time}"]
        self.pid = 0

    def save(self) -> Snapshot | None:
        """`None` if a thread was at work, as its vector registers would matter."""
        with self._halted() as (registers, memory), self._memfd() as memfd:
            if any(thread[SYSTEM_CALL] < 0 for thread in registers.values()):
                return None
            taken_at = time.monotonic()
            pages = {address: os.pread(memory, PAGE, address) for address in self._pages()}
            files = {path: path.read_bytes() for path in self._files()}
            return Snapshot(taken_at, registers, pages, files, os.lseek(memfd, 0, os.SEEK_CUR))

    def restore(self, snapshot: Snapshot) -> bool:
        """False, with nothing changed, if it has other threads or files by now."""
        with self._halted() as (registers, memory), self._memfd() as memfd:
            if registers.keys() != snapshot.registers.keys() or self._files() != snapshot.files.keys():
                return False
            for address in {*self._pages(), *snapshot.pages}:
                os.pwrite(memory, snapshot.pages.get(address, bytes(PAGE)), address)
            for path, contents in snapshot.files.items():
                path.write_bytes(contents)
            for thread, values in snapshot.registers.items():
                # The kernel would resume that call from state of its own.
                values[RESULT] = -EINTR if values[RESULT] == -ERESTART_RESTARTBLOCK else values[RESULT]
                trace(SETREGS, thread, Registers(*values))
            os.lseek(memfd, snapshot.count, os.SEEK_SET)
            self._lose(time.monotonic() - snapshot.taken_at)
            return True

    def _lose(self, seconds: float) -> None:
        with self.lost_time.open("r+b") as file:
            (lost,) = struct.unpack("q", file.read())
            file.seek(0)
            file.write(struct.pack("q", lost + int(seconds * 1e6)))

    @contextmanager
    def _halted(self) -> Iterator[tuple[dict[int, list[int]], int]]:
        os.kill(self.pid, signal.SIGSTOP)
        time.sleep(0.1)
        registers = {}
        for thread in (int(task.name) for task in Path(f"/proc/{self.pid}/task").iterdir()):
            trace(SEIZE, thread)
            os.waitpid(thread, ALL_THREADS)
            values = Registers()
            trace(GETREGS, thread, values)
            registers[thread] = list(values)
        try:
            with Path(f"/proc/{self.pid}/mem").open("r+b", buffering=0) as memory:
                yield registers, memory.fileno()
        finally:
            for thread in registers:
                trace(DETACH, thread)
            os.kill(self.pid, signal.SIGCONT)

    @contextmanager
    def _memfd(self) -> Iterator[int]:
        links = Path(f"/proc/{self.pid}/fd").iterdir()
        (number,) = (int(link.name) for link in links if "memfd:tally" in str(link.readlink()))
        with os.fdopen(os.pidfd_open(self.pid), "rb") as process:
            copy = LIBC.syscall(PIDFD_GETFD, process.fileno(), number, 0)
        with os.fdopen(copy, "rb", buffering=0) as memfd:
            yield memfd.fileno()

    def _files(self) -> set[Path]:
        return {path for path in self.data.rglob("*") if path.is_file()}

    def _pages(self) -> Iterator[int]:
        """The private, writable ones that hold anything."""
        with Path(f"/proc/{self.pid}/pagemap").open("rb", buffering=0) as page_map:
            for line in Path(f"/proc/{self.pid}/maps").read_text().splitlines():
                span, access, _, _, inode, *_ = line.split()
                start, end = (int(bound, 16) for bound in span.split("-"))
                if access == "rw-p":
                    entries = os.pread(page_map.fileno(), (end - start) // PAGE * 8, start // PAGE * 8)
                    for index, (entry,) in enumerate(struct.iter_unpack("Q", entries)):
                        if entry >> 62 or inode != "0":
                            yield start + index * PAGE


def trace(request: int, thread: int, data: object = None) -> None:
    assert LIBC.ptrace(request, thread, None, data) == 0, os.strerror(ctypes.get_errno())
