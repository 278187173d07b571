# Founding takes a permit that no backup holds

**Problem.** A founder that is restored from its first day, out of the ring's reach, founded a second archive with newcomers whose invitation was of that day.
That archive said "not found" for every key, and took writes. [No rule over bytes and messages can tell](old-disks-that-no-rule-can-tell.md#a-founder-that-is-restored-from-its-first-day),
so founding needs an input that is used up.

| where the input is kept | verdict |
| --- | --- |
| A flag, `node --found` | It stays in the unit file or the container's command, and founds again after a restore. |
| The birth time and inode of a file that founding deletes | It survives a reboot and a container's volume, so it would need a step least often. But a snapshot of the disk brings it back. Adding the kernel's boot leaves `zfs rollback`. |
| A signed order over HTTP | It needs the authority key, a token and a running node, and `init` could not give it beforehand. |
| A System V semaphore or the kernel's keyring | As good as the next, but they need unsafe code, and containers bar the keyring. |
| **An empty file in `/dev/shm`** | Chosen. `init` leaves it, and so does `ringkeep found`. |

- It is used up when the node first shows a lineage, not at its first start. A founder may wait days for a third host, and a backup of those days is as dangerous.
- That comes after the lineage is synced and before any packet has it. Using it up before the sync would have a crash in between ask for the step.
- Its name comes from the node's secret key and the kernel's boot, in a folder that can't be listed. So root may run `init` and another account the node, and no third account can make or spend one.
- The node locks it, so two copies of a folder on one machine can't both hold it.
- A lone node needs none. Its disk is believed however old, so a backup from a second after its first start is as harmful, and a lone node in a container is a common first try.

**The price** is one command where `init` and the founding don't share a kernel's memory: another machine or container, a reboot, a folder from `init` of 0.3.0,
or a log-out under systemd's `RemoveIPC`. The founder's log and status name it, and `check` points to them.
The packaged unit had `RemoveIPC=yes`, which would have taken the permit at each `systemctl restart` (by reading), and has lost it.

**With no `/dev/shm`, no ring could be founded.** Three nodes in a BusyBox guest, where 0.3.0 formed a ring, refused every write, and `found` could only fail as `init` had.
There the permit now goes in `/tmp` or else `/dev`, if that is a tmpfs. The first folder that takes the file would serve more systems, but root and the node's account
could then each leave a permit, and founding would use up only one. So a `/dev/shm` that can't be written to is still an error, which says so.

**What stays.** An operator can run `found` on a backup. A founder that was copied elsewhere and founded there leaves its first permit unused until the first machine restarts,
so the original could found too, if it is started and two newcomers join it. A snapshot with memory brings the permit back. Lineages still keep such archives apart, which `founder-second-archive` now tests after a mistaken `found`.

**Size.** The core gained 18 lines, and the node and the command about 130. The rule only withholds a step that the model does not have, so it is not model-checked.
