# A pause is not a restart

## The problem

A node that is put back with its memory votes as if it had forgotten nothing. The driver therefore began a new run after any 2 s that it
could not explain by its own work or by three times its wait for a processor. But a new run counts for less until it has caught up, and
with a minority dead it can't catch up. So 3 s of `SIGSTOP`, a suspend, or a batch of gets on a slow disk stopped a range until an operator came.
In a ring of 20,000 processes, 60 restarted themselves for nothing. A test had shown the fault, and was changed to resume both paused nodes.

The mistake was to list the harmless reasons for a gap. That list has no end: locks, page faults, swap, quotas. The reverse question has a short
answer: what does a restore leave behind that a pause doesn't?

## What each kind of restore leaves

| what is put back | what gives it away | cost |
| --- | --- | --- |
| The process, on a kernel that ran on | The driver counts its checks, and moves a file's position with each. The kernel keeps the position. | Two `lseek` calls a round |
| The machine, whose steady clock stops with it | The wall clock leaps when it is put right. Peers tell that from a clock that was only set. | None |
| The machine, whose steady clock goes on | The kernel's own timers were late. | A thread that wakes every 2 s |
| The machine, with both clocks | Only peers, by [pulses](blank-disks-and-two-runs.md#unmasking-old-disks-and-memory-snapshots) | As before |

The first has no threshold, so it also finds a restore within 2 s, which the old rule missed. The first three are all in `crates/node/src/lost_time/`,
and nothing else looks at the machine. The transport's own detector went with the cipher that needed it. The core still notices that a timer is late,
but only to date what waited in its sockets, and to ask for a heartbeat before it orders a write.

## Telling a freeze from a stop

| option | verdict |
| --- | --- |
| The thread's processor time as the kernel's count | It needs a tolerance, and an idle node that is restored differs by little. |
| Catch `SIGCONT` | A frozen cgroup sends none. |
| Count the driver's own context switches | A stop just before its sleep looks like the sleep, and a busy node is there several percent of the time. |
| A kernel timer that leaves the time at which it fired | None does, short of keepalives on a connection to itself. |
| **A thread that only sleeps** | Chosen. One nap is exactly one turn on a processor. A stop, a frozen cgroup or a page from swap adds a turn, and a queue for the processor is counted to the nanosecond. |

These were weighed, and only the last was built. A nap of 2 s finds every freeze of 4 s, and some of 2 to 4. It also sees a freeze that comes while
the driver works, which the old rule took for work. No test freezes a whole machine: the rule is tested on figures, and against real stops.
On a kernel with no `schedstat` nothing explains a late nap, so a long stop is still a restart there.

Peers' comparison of clocks stays, though it is 150 lines. Without it, a time server that steps every clock would restart every node at once.

## In the simulator

Two long pauses in three used to end in a restart. Now all go on as the same run. A freeze is a crash and a start, which seeds draw anyway.
