"""What the scripts share that time bulk commands."""

import math
import re
import resource
from collections import Counter
from pathlib import Path


def thread_times(pid: int) -> Counter[str]:
    """In microseconds, by name. Threads that have ended are left out."""
    times: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
        times[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    return times


def children_time() -> float:
    """In microseconds, of those that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return 1e6 * (usage.ru_utime + usage.ru_stime)


def peak_mib(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def middle_rate(progress: list[tuple[float, int]], records: int) -> float:
    """From a quarter of the bytes to three quarters, so without the start and the last stragglers."""
    first, whole = progress[0][1], progress[-1][1] - progress[0][1]
    start = next(it for it in reversed(progress) if it[1] <= first + whole / 4)
    end = next(it for it in progress if it[1] >= first + whole * 3 / 4)
    return records * (end[1] - start[1]) / whole / (end[0] - start[0]) if whole else math.nan
