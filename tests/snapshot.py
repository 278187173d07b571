"""Stands in for a hypervisor: saves a child's memory and registers, and puts them back. For x86-64."""

import ctypes
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

GET_REGISTERS, SET_REGISTERS, DETACH, SEIZE, INTERRUPT = 12, 13, 17, 0x4206, 0x4207
ANY_THREAD, PAGE = 0x40000000, 4096
Registers = ctypes.c_long * 27
RESULT, RESTART_BLOCK, INTERRUPTED = 10, -516, -4
libc = ctypes.CDLL(None)


def ptrace(request: int, thread: int, data: object = None) -> None:
    assert libc.ptrace(ctypes.c_long(request), ctypes.c_long(thread), None, data) == 0


@contextmanager
def halted(pid: int) -> Iterator[tuple[list[int], int]]:
    """Its threads, and a descriptor of its memory."""
    threads, memory = [], os.open(f"/proc/{pid}/mem", os.O_RDWR)
    try:
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            ptrace(SEIZE, thread)
            ptrace(INTERRUPT, thread)
            os.waitpid(thread, ANY_THREAD)
            threads.append(thread)
        yield threads, memory
    finally:
        os.close(memory)
        for thread in threads:
            ptrace(DETACH, thread)


def pages_in_use(pid: int) -> Iterator[int]:
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as table:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, access, _, _, inode, *_ = line.split()
            start, end = (int(bound, 16) for bound in span.split("-"))
            if access == "rw-p":
                entries = os.pread(table.fileno(), (end - start) // PAGE * 8, start // PAGE * 8)
                for index, (entry,) in enumerate(struct.iter_unpack("Q", entries)):
                    if entry >> 62 or inode != "0":
                        yield start + index * PAGE


class Snapshot:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        with halted(pid) as (threads, memory):
            self.pages = {page: os.pread(memory, PAGE, page) for page in pages_in_use(pid)}
            self.registers = {thread: Registers() for thread in threads}
            for thread, registers in self.registers.items():
                ptrace(GET_REGISTERS, thread, registers)

    def put_back(self) -> None:
        with halted(self.pid) as (_, memory):
            for page in {*pages_in_use(self.pid), *self.pages}:
                os.pwrite(memory, self.pages.get(page, bytes(PAGE)), page)
            for thread, registers in self.registers.items():
                # The kernel's own note of a timed wait is not put back.
                if registers[RESULT] == RESTART_BLOCK:
                    registers[RESULT] = INTERRUPTED
                ptrace(SET_REGISTERS, thread, registers)
