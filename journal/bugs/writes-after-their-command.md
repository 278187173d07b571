# The commands took their own giving up for the end of a write

**Found by** independent tests of the clients and of backups, in seven forms.

| how it showed | what was lost sight of |
| --- | --- |
| A put that had been given up was sent by the kernel 27 s later, and overwrote a newer one | A closed socket goes on sending |
| `import` and `delete --from` exited 0, and a batch then undid later writes (two tests) | Doubt that was left when the input ended |
| The conditional write that was to settle exit 3 was overwritten | The command gave up after 3 s, and the node may begin for 9 |
| A bulk `delete` exited 2, and then landed | Doubt, once the error had become text |
| `put --json` exited 2 after its write, when its output could not be written | The write itself |
| A paused proxy delivered first lines of an import after their second lines | No wait bounds a proxy |

## Cause

Doubt travelled in error values and in one run's ledger, and a node dated a write by its arrival alone.

## Fix

- **A fence.** A node tells the time on its own clock, and a write names the time on that clock from which it is void. The client only adds what has passed on its own
  clock since the reading, so no two clocks need agree. A time from another run is refused, and the refusal brings the right one. That also serves a balancer with several nodes behind it.
- **One record.** `Client` holds each write in doubt from when it is sent until a clear answer, for each item of a batch too (`crates/client/src/http/doubt.rs`).
  One function at exit waits until the last such fence has passed, and makes 3 of a failure that follows any change or doubt. An import's checkpoint passes its doubt to the next run.
- **Resets.** Every connection has `SO_LINGER` of 0, so the kernel stops sending however the process ends.

## Cost

- A command asks for the clock before its first write: one more round trip. A frozen node thus gets no write, and the command exits 2 where it exited 3.
- After an unanswered write a command ends no sooner than the node's deadline, 10 s from the sending, and 1 s more for each 32 KB, or `--timeout` if that is less.
  A later line of an import waits as long, where it waited 18 s or more. An import that follows a killed one ends no sooner than 15 s after the kill.
- An import or bulk delete that fails part way exits 3, and not 2.

## What stays open

- A node of 0.2.0 checks no fence. The commands wait 15 s for it, and a proxy before it can still hold a write for longer. `import` then exits 3 if a later line is at risk, as before.
- A clock that stands still, as in some freezes of a virtual machine, stops the fence with it.
- Other clients get the same only if they send the header. On the Redis port there is none.
- "Absent" can hold twice, so a late `If-None-Match: *` can undo a delete. Only `If-Match` with an ETag can never undo a later write.

## Tests

`crates/cli/tests/client/late_writes.rs`, and `a_write_is_begun_only_before_the_time_that_it_names_on_this_runs_clock` in `crates/api/tests/deadlines.rs`.
