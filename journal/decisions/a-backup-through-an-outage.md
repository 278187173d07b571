# A backup through an outage

**Problem.** With one range down, `export` read 95% of a ring, saved the 4% before that range, and exited 2.

**Finding where a dead range ends.** Its pages fail only at their deadline, after about 10 s, and don't say.

| option | why not |
| --- | --- |
| Leave out the lane whose page failed | Lanes are not cut at ranges, so sound records go too, and each lane waits. It is the last resort, after `--retry-for`. |
| Halve the span until the edge is found | 10 s a step |
| Look the ID up | The range's owner may be among the dead, and its successor's arc takes in a sound range. |
| Check the ring before every export | A walk of every node for each part on every night, and stale within an export of hours |
| The feed's spans with no tick | A range that is only slow has none either. It serves confined tokens, which can't check. |

**Chosen.** The first page that fails has one lane run a check, and every range that it names is left out untried for 60 s. A later failure inside a named range needs no new walk.

On 24 real nodes and a gateway, on the emulated internet and three cores, with 20,000 records and four nodes killed, 16% of the ring had no quorum.
Three exports beside eight writers took 19.1, 17.0 and 16.8 s, where the healthy ring, with no writers, took 4.8 to 5.8 s. Each had exactly the sound records. Filling in took 3.2 s.

**Never whole.** The manifest lists the spans, under a format number that 0.4.1 refuses. The file has [an opening mark and no closing one](an-export-has-a-mark-at-each-end.md), so it needs no rule of its own without its manifest.
`diff` skips those spans: it would call their records added, and `--undo` would delete them.

**Filling in** is `--reuse` of the file itself. Fetching the missing spans alone would be quicker, but a nightly job would then renew nothing else, and pass for that night's backup.

**An older backup may have a dead range's last copy,** so a file is not replaced by one that lacks a span which it has. Carrying its old records over was weighed: the new file would bring deleted records back, and no whole backup would be left.

**Tests.** `crates/cli/tests/client/outages.rs`, whose first is on a real ring.
