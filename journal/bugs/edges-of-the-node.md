# Wrong results at the edges

The core was tested by the simulator and the fault suite. These faults lay outside both, in the ports and the commands.

## Dating a request

A node that was stopped for 12 s woke, read its sockets, and began 8 of 8 writes that their clients had abandoned and since
overwritten. Every deadline ran from the moment of parsing.

| option | verdict |
| --- | --- |
| Drop a request whose client has closed | Clients that half-close, as `nc` does, look the same. One that shares a connection between calls never closes. |
| The kernel's receive timestamps | TCP merges segments and keeps the newest time, so an old write followed by a fresh `PING` looks fresh. |
| A deadline that the client sends | Stock clients send none, and clocks are not trusted. |
| **The last time that the socket was known to be empty** | Chosen. It errs early, which costs only a refusal. |

These were compared by reasoning; only the last was built. A task that waits on its socket knows it to be empty only while the
thread runs, so a timer beats twice a second, and a late beat marks a pause. At first the pause was held to last for
one more beat, which refused fresh requests for half a second and failed the fault suite's `owner-paused`. It now ends once the
runtime has polled every socket, and sooner for a socket whose read has come up short. A fixed 32 turns still failed 4 runs of 15
on a busy machine; with the turns counted from the sockets, 16 of 16 passed. The same date covers a write that sits behind
stuck requests in a pipeline, and the driver checks it again after its own queue.

Applied strictly, the rule would fail any pipeline that takes over 3 s to drain, such as `redis-cli --pipe`. So each answer
moves the date of the rest forward, unless it is already overdue.

Why it was missed: the fault suite pauses nodes, but its checker lets a write of unknown outcome land at any later time. The
simulator hands requests to the core directly, with no socket to wait in.

## Clients that send a write twice

redis-py 8 gives up after 5 s and sends again; the node took up to 10. The Redis port now has its own deadline of 4 s. A broken
connection makes both redis-py and ioredis resend, and the protocol has no request IDs to tell a repeat by, so the docs give the
settings, and a test runs those very lines while the node is killed. Missed because the test harness had turned retries off,
and so never ran the client that the docs showed.

## Other users of the machine

Loopback was taken to mean the owner. A Unix socket or a token file by default would have broken the README's `curl` and
`redis-cli` lines. The kernel knows the owner of the client's socket, and one `sock_diag` question finds it; `/proc/net/tcp`
would list every socket for each connection. A socket that its program has closed is reported as root's, so an answer with no
inode counts as nobody. The Arm build then refused to start under `qemu-user`, which has no `sock_diag`, so there the node reads
`/proc/net/tcp` after all. Missed because every test ran as one user.

That rule refused `printf 'SET k v\r\n' >/dev/tcp/...` where nobody saw it. A closed socket stays whole until its end is acknowledged, which the receiver delays
by about 40 ms. Newer kernels show its true user meanwhile, and older ones show root for everybody. So the node closes a socket of another user's
at its start, and trusts such answers only if that one is right. Turning quick acknowledgements off on the listener made the time no longer. After it the kernel
has forgotten the user, and taking "nobody" for the owner would let any account write.

## Backups and totals

| fault | rule now | why it was missed |
| --- | --- | --- |
| An old partial export was finished as today's | It resumes only if it stood still for under an hour, or for less than it ran. | Tests resumed at once. |
| An empty ring replaced a backup | A file is not replaced by one that is empty or under half its size. | Tests never exported over a better file. |
| Colliding keys were hidden | Keys are dealt into 256 piles on disk and sorted a pile at a time. A set in memory would grow with the input. | "The last line wins" was tested, and taken for enough. |
| `check` gave partial totals | It counts a cover of the ring, and says when there is a gap. | Totals were asserted only on whole rings. |
| The cron line passed with the node down | `check --quorum-only`, with no pipe. `jq -e` 1.6 exits 0 on empty input. | No test ran that line. |

## Bytes that the node didn't decode

The guard read one `Content-Encoding` line and no `Transfer-Encoding`, and refused a query only on writes. Tests used well-behaved
clients, which send none of these. One function now refuses every part of a request that the node would otherwise ignore.
