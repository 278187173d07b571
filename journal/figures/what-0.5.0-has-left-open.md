# What 0.5.0 has left open

[The known issues](../../docs/known-issues.md) list the open bugs, and [performance](../../docs/performance.md) and [scale](../../docs/scale.md) the missed targets. This is the work that is left besides.

## Slower than 0.4.1

| what | 0.4.1 | 0.5.0 | next step |
| --- | --- | --- | --- |
| An import of 64 KiB values | 2,570 | 1,480 | [Splits hash each row again.](bulk-work.md#two-that-are-slower-than-041) |
| An export of 20-byte values | 727,000 | 585,000 | Check a row by a print of its bytes. |
| A node's memory with 700,000 records | 55 MiB | 80 | 15 of it finds altered rows. |

## Mends that real nodes have not confirmed at size

- [The window for hashing](../bugs/hashing-a-range-held-requests-up.md) was widened after its timings.
- [Other clients' waits beside an import](../../docs/performance.md#through-one-gateway) were four times their target, in a rig that has been mended since. The import's figures on loopback are from before its arcs took turns.

## Safety with no model

- [One of the model's 58 long scenarios](cases-and-upgrades-of-0.5.0.md#the-models-long-scenarios) did not end.
- That a key's earlier writes, a seal and a rejection each need two members' words. They have unit tests, stories and seeds, and no real process has told those lies.

The last tests still found a loss and wrong answers beside one lying member, [by reading and by seeds](../bugs/a-liar-had-a-write-applied-twice.md), so more are likely there. [20,500 plain seeds](seeds-that-fail-in-0.5.0.md#a-second-20000) had none.
Removed rows and made-up tombstones give no wrong answer, and name nobody.

## Limits that a second reader refuted

Each is in [the promises](../../docs/promises.md#limits) as if it had no fix.

| limit | the fix |
| --- | --- |
| A state that one restarted disk alone has, and a made-up later write | Each run signs its writes and sweeps with a key that never reaches its disk. [That costs 12 µs and 64 bytes a write](../decisions/what-one-liar-is-left-with.md#signing), and is not built. |
| Offline nodes of a revoked invitation | Store each admission, and sign the roll from that list. That [costs more than it saves](../decisions/a-revoked-invitation-has-a-roll.md#stored-admissions). |

## Not built

- A bound on how far ranges split ahead of their handing over. Without it, [a ring of 20,000 that forms in 90 s still collapses](../bugs/seven-founders-drowned.md#it-collapsed-again).
- [For requests beside faults](steady-in-0.5.0.md#what-stops-the-rest): serving through a change of members, and seats by uplink. A get that has the members finish a write would end only 2 to 10% of the slow requests.
- For uneven machines: readers that know where a range is, members that keep their seats, and shares that follow a node's room.
- [For a small ring's rate](what-stops-a-small-ring.md): even ranges, and flushes that take turns. Most of the comparison with 0.4.1 has not been repeated since.
- Encoding a record only once.
- The modules `pressure` and `fellows`, and a narrow interface for the clock, whose files are only split by job.

## Promises that were narrowed

- A write is refused if its entry node did not know most of its members.
- A freeze of half a second restarts a node, where it took two. A sound node may also restart as if it had lost time.
- After the switch, revoking an invitation refuses its nodes that were off until the operator keeps them.
- A laggard that hears of a roster from one restarted node waits for a second word.

## Tests

- A change to the protocol can fail one of the 300 seeds by chance, as one seed in 600 fails.
- **Fault scenarios [may fail CI by chance](scenarios-that-fail-ci-by-chance.md),** above all on a machine that is short of processor time or has a busy disk. `internet-cut-half` and `internet-orderers-replaced` often need their excuses. [At full size](cases-and-upgrades-of-0.5.0.md#the-whole-fault-suite) about ten scenarios refuse some requests, so the whole suite does not pass.
- Under a fifth of CI's scenarios cross an internet. Half is the aim.
- On two cores, the 897 tests that go by a real clock passed at dd6c6bf5, in 32 minutes. The simulations were not run so. CI takes over 15 minutes. The matrix was not run. The Grafana dashboard has not been opened in Grafana, and the package's unit has not run under systemd.

## Size

The core has 55,200 lines without tests, where 0.4.1 had 48,935. ring/bridges.rs and election/reunion.rs serve only rings before the switch, and go when 0.4.1 no longer mixes.
The manual has 20,800 words and the internals 52,400, against aims of 15,000 and 22,000.
