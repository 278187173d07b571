"""Elapsed time, and pauses between tries."""

import random
import time

PAUSE_FIRST = 0.05
PAUSE_MAX = 1.0


class Stopwatch:
    """Errs long: the monotonic clock stands still while the machine sleeps, and the other can be set back."""

    def __init__(self) -> None:
        self._steady, self._wall = time.monotonic(), time.time()

    def steady_seconds(self) -> float:
        return time.monotonic() - self._steady

    def seconds(self) -> float:
        return max(self.steady_seconds(), time.time() - self._wall)


def pause(failures: int) -> None:
    """For a random time, so that rivals fall out of step."""
    time.sleep(random.uniform(0, min(PAUSE_MAX, PAUSE_FIRST * 2 ** min(failures, 10))))
