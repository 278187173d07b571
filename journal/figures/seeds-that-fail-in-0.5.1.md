# Seeds that fail in 0.5.1

Fresh seeds from 91,000,000 on ran with debug assertions, on the core as it was mended. Each replays only on its own core. One core runs about 100 a minute.

| core | seeds | failed | losses and wrong answers |
| --- | --- | --- | --- |
| 93bbd6b5, before the mends below | 11,100 | 15, or one in 740 | 0 |
| 1b2004f1, with those of bids, rosters and storms | 1,200 | 0 | 0 |
| 8267f190, with that of breaks too | 2,100 | 2 | 0 |
| e6c9c9b2 or later, with [the rest after a choke](../bugs/trials-of-lines-prolonged-an-overload.md) | 2,100 | 4 | 0 |

That is 16,500 in all, short of the 20,000 that were aimed at. After the mends 6 of 5,400 failed, or one in 900. **The aim of one in 5,000 is not met.**

## By cause

Those of 0.5.0 ran at 57367827. They are the 17 that failed of 8,000 in an independent test, and the nine of [its last core](seeds-that-fail-in-0.5.0.md#a-second-20000). That test traced fifteen.
The rest were put with a cause by their last state and the messages before it, unless the row says more.

| cause | 0.5.0 | 93bbd6b5 | outcome |
| --- | --- | --- | --- |
| A bid waits for a second word on a seal, or for a promise that it threw away, until it ends. | 880101356, 64001953, 880300120, 880301730, 880303993 | 91000495, 91007717, 91009751 | [Mended](../bugs/a-bid-waited-for-a-promise-that-it-had-dropped.md) |
| Only a restarted founder knows the first roster. | 880100495, 880201192, 880300390 | 91001961, 91004535, 91010297 | [Mended](../bugs/a-roster-waited-for-a-second-word.md) |
| Entry nodes leave a break out of their dates, as if they led it. | 64000236, 64001602, 64001995, 880200574, 880302230 | 91005220, 91008467, 81001668 | [Mended](../bugs/a-full-modem-broke-the-time.md) where the news was slow. What made the lead in 880302230 and 81001668 was not traced. |
| A write is a roster behind, again and again, among joins and leaves. | 880100169, 880100142, 880303446 | 91002845 | [Mended](../bugs/writes-chased-a-growing-range.md) |
| A busy disk drops a repair's digest. | 880100024, 64003061 | 91002982 | [Mended](../bugs/a-busy-disk-dropped-a-repairs-digest.md) |
| After a crush, a range that changed hands is still being fetched or sealed on a slow line. | 64000281, 64000857, 64002351 | 91001965 | [Open](#a-crush-that-moved-a-range) |
| A crush behind relays | | 91003576, 91006057 | [Open](../bugs/a-crush-behind-relays.md) |
| A sound node begins a new run after a postmark from its future. | 880100073, 880300217 | | Open. The first had [rounds of inquiry that were shorter than a round trip](../bugs/a-full-modem-broke-the-time.md). The second lost 30% of its packets in a ring that was forming. Why it was not cleared was not traced. |
| Two newcomers are blank on sound disks. | | 91006017 | [Mended](../bugs/a-newcomer-forgot-its-seated-run.md) |
| A newcomer goes on with half a table. | | 91003319 | [Mended](../bugs/a-newcomer-gave-up-on-its-first-table.md) |
| Old beats pass for new. | 64000732 | | [Mended](../bugs/old-beats-passed-for-new.md) |
| A follower does not catch up. | 880200452 | | Not traced. It reads like a refresh that is always due, which is [mended](../bugs/pages-were-paced-by-the-cap-alone.md). |
| An edited copy ties with a sound one, and the third member is hollow. | 880301815 | | [Open](#a-tie-beside-a-hollow-member) |

81001668 is from an earlier campaign, and still failed at 93bbd6b5. 81001067, from the same one, passes on both cores, and so could not be traced.

## After the mends

All are open. Seeds 118 and 310 are among those that CI runs, and are not counted above.

| seed | failure | cause |
| --- | --- | --- |
| 118 at 8267f190, 91014960 | A write failed after a crush, with hidden nodes. | [A crush behind relays](../bugs/a-crush-behind-relays.md) |
| 91012855 | `cannot_tell`, after a crush | It came 39.95 s after its range's recovery had ended. The judge allows 40 s from the first disk that had that roster, and the manual a minute. The judge is unchanged. |
| 91012872 | A range did not settle in time, with hidden nodes. | Its two pieces, on either side of the ring's zero, kept two orderers for 20 s. Why neither gave way was not traced. |
| 91014971, and 310 at 9896cb96 | A write was overdue among joins and leaves. | In 310 a newcomer took over a hot key, and held its writes for seconds while it served other keys. By reading, it may wait for that key's dropped notes. 91014971 was not traced. |
| 91016079 | `cannot_tell`, after a crush, with hidden nodes and no recovery | Not traced |
| 91016315 | A write was overdue among joins and leaves. | Not traced |

Seed 91014971 also hung the simulator: a fault's wire was tripped as the write failed, and no time passed while the rest were awaited. That is mended, and `a_miss_is_judged_though_a_wire_has_just_been_tripped` shows it.

## A crush that moved a range

In 91001965 a member restarted during the crush, and ranges changed orderers. The crush had left hundreds of tombstones, on which members differed.
One new orderer, on a slow line, fetched each from six members: 75 to 110 messages a second, for over 20 s. Its writes would have waited over 100 ms for its line, so it put them off, and one ran out of time.
In the two seeds of 0.5.0 that were traced, an orderer found its own seal, and swept each member bucket by bucket while writes were held.

I ran 103 crushes with no other fault and 5 s less to recover, to have more such failures to measure a mend by. None failed, so no mend was tried.

## A tie beside a hollow member

Of three members, one missed a seal and was hollow. A second was edited, and then all restarted. The two full copies differ, and neither is fresh, so [each such key waits](../../docs/internals/altered-records.md#whose-word-counts) for a third holder.
The hollow member has the true bytes from the epoch before, but answers a fetch with "unknown". Only a sweep would give it a say, and the tie stops that sweep. The other keys go on.

A mend would let a hollow member's copy of the same version break a tie. That changes rule 25, and needs a model first, as its copy may have been pulled from the edited disk. It was not tried.
`known_issue_a_hollow_member_breaks_no_tie` shows it.

## What holds the rate

The test of rare seeds expected a failure, and CI left it out. So the rate could double unseen, as it did before 0.5.0.
`no_more_seeds_miss_a_promise_of_service_than_were_measured` now runs 1,000 seeds in CI. It fails at any wrong answer, and at more misses than the measured rate explains.
Its own seeds all passed on the last core, so it goes by 6 in 6,400. Replicas that differ, and records that stay on a former holder, are errors.
So few seeds show only a rise of several times. A smaller one still takes a campaign.

The judge excused `cannot_tell` after a recovery for 14 s from a bid for any range. Only a bid for that key's range counts now.
