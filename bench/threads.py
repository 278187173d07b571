"""The CPU time of a process's threads."""

import re
from collections import Counter
from pathlib import Path


def thread_times(pid: int) -> Counter[str]:
    """In microseconds, by name. Threads that have ended are left out."""
    times: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
        times[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    return times
