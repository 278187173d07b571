# A suspend gave the sentinel no second turn

**The problem.** [The sentinel](../decisions/a-pause-is-not-a-restart.md) takes a late nap for a frozen machine, unless its thread had a second turn on a processor. We had assumed that whatever holds a thread
must first wake it. Since Linux 6.1 the freezer marks a thread in `nanosleep` as frozen where it lies. So suspend-to-idle, in which the steady clock may run on, and a cgroup v1 freeze each began a
new run. With one of three members dead, gets were refused for all 45 s watched. That was Debian's 6.1 kernel under qemu.

| option | verdict |
| --- | --- |
| Read the count in `/sys/power/suspend_stats` | It covers no cgroup, and adds to a list of harmless causes, which was the first design's mistake. |
| Compare `CLOCK_BOOTTIME` with `CLOCK_MONOTONIC` | They differ only if timekeeping stopped, and that case already worked. |
| Sleep in `poll` | It should work on mainline kernels, but has been made freezable before. Not tried. |
| **Sleep in a `read` of a timerfd** | Chosen. The freezer must signal that thread, which is a turn. |

If a later kernel freezes that read in place too, the node begins a new run as before, which is the safe side.

**Measured,** on the same kernel, one run each: suspend-to-idle, suspend to RAM and a cgroup v1 freeze of 10 s were all served 1 s later, by the same run.

**Turns now come from `getrusage`,** which every kernel has. That ends [the bug on kernels with no `schedstat`](a-pause-with-no-schedstat.md) for stops and suspends. There, a wait of over 2 s for a processor still looks like a freeze.
