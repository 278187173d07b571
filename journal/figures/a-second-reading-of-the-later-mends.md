# A second reading of the changed tests and promises

An independent reading of `7ec61266..1a58ba3f`, by a model that wrote none of it. Nothing was built or run, so "mended" means that a fix is recorded and a test demands it.
New tests and the product's code were read only where an old test depends on them. The worst come first.

## Weaker, or untrue

| change | verdict | why, and the smallest mend |
| --- | --- | --- |
| Promise 15 | **Weaker, with no reason recorded** | "Forges and hides no record" is gone, "still serve" became "outvote it", and it begins at 0.5.1, where it began at 0.5.0. The later start has a cause, the go-between's votes. The rest drops just what the garbler breaks: in 400 seeds, 15 stopped a range where it has a seat and has not bid, and two gave wrong answers. Those are untraced known issues, and the page already excepts known issues. Restore both clauses, and keep 0.5.1 and the last sentence. |
| The README's known issues | **Untrue** | The file was not changed. Lines 72, 75 and 78 list bugs that the docs call mended or a limit, and 71, 73, 76 and 77 have their old reach. It lacks the liar's wrong answers and false time. Line 39 keeps the old promise 15. Rewrite them from docs/known-issues.md. |
| The excuse after waking, in `audit.rs` | **Weaker than its reason needs** | The reason is sound: the refusal ends a lost write, and its cost is recorded. But a node refuses only after a stop of 9 s (HTTP) or 3 s (Redis), for a round trip and 50 ms. The judge excuses every refused write for 1 s after a pause of any length, in strict runs too. Keep the pause's length in `wakings`, excuse only from those lengths, and add a short pause to the unit test. |
| `bears_out` after a suspend | **A limit widened, and not stated** | The reason is sound, and the allowance is bounded and tested. But promises.md still says that a freeze of over half a second counts as a snapshot, and that only a loss of under half a second is not survived. Just after a suspend, peers vouch for 1.25 s, or 2.25 s after two. Only the internals say so. Add that to both lines of "Disks and restarts". |
| `a_gentle_copy_is_paced_by_the_bytes_that_come` | **Weaker** | One seed had to finish in 30 s. Now 16 of 24 may miss, by any amount, so a copy that never ends passes in two seeds of three. The reason is sound, as the old seed passed by luck, and the tenfold slowdown would still fail. Keep the share, and make it an error if any seed is unfinished at 60 s, or at a measured bound well short of the bug's minutes. |
| The 42 s deadline in `routes.rs` | **Weaker** | It is set in the shared staging, so both tests have it, and the journal names one. `a_write_does_not_go_on_the_word_of_a_late_report…` puts 1.1 s after waking, should lose nothing, and so has 42 s for 10. The other has 12 s for 10. Pass the deadline in: 10 s for the first, and 40 s for `a_report_that_nobody_awaits…`. |
| The odd node's judge, in `twists.rs` (new) | **Lenient** | It counts a wrong answer where the liar has a seat, and a panic, among its allowed misses. That is a known issue, but CI can't see stops turn into wrong answers. Give those kinds a measured share of their own, or fail on them in the fixed seeds. |
| The row on two restored disks, removed | **Narrowed, and the rest called a limit** | A lost range no longer keeps a disk old elsewhere, and a test shows it. The window until a range has answered stays, for up to ten minutes. The argument that no rule can tell is sound. But the stated limit says "together", and the advice to wait ten minutes went with the row. Put it in that limit. |
| Promise 8 after a restart | **A known issue with no test** | The promise's words are unchanged. The row says that a large store takes over 30 s, and the new gate caps reading at 150 MB/s. Add a story that is expected to fail. |
| `uplink.rs`, two unit tests | **Slightly weaker** | They called the product's `has_room`, with its bound of half a queue. They now compare with a whole queue themselves. One assertion is stricter, the cases with room are looser, and `has_room_for_value` is called by no test. Use `<= QUEUE_TIME_MAX / 2`. |
| `gives_its_service`, in `seeds.rs` | **Wider, for a known issue** | The ignored test's misses now include a follower that lags and a node that stops for no reason, and exclude other kinds of promise 9. It also serves a new test in CI, which allows 8 misses in 1,000 by the rate from before the mends. "Replicas differ" and "records stay on a former holder" count as misses of service. Measure again, and make those two errors. |
| The row on rare seeds, split in three | **One kind dropped untraced** | The follower that does not catch up (880200452) is "not traced", has no row now, and is still excused by the test. Replay it on its core with the mend, or list it. |
| The HTTP/2 bad-memory reader | **Slightly weaker, for a sound reason** | A closed connection now ends the read, as the product closes one where it reset a stream. So a gateway that dies passes too. Short values and a small window are added. Assert that a get afterwards gives the true value. |
| `a_member_is_sent_no_more_spans_to_hash…`, replaced | **Stricter on restarts, with one case lost** | The window that it counted is gone. The new tests bound a member's reads across all orderers. Neither stages the switch, which the old one did. Add that case. |

## As strict, or stricter

| change | verdict | why |
| --- | --- | --- |
| `ring_clock` and `deadlines` stories with the overtaking rule off | As strict | They run the rules that they ran before, and the rule would hide their faults. But those that demand no refusal now run a configuration that is not shipped. A second pass with the rule on would cover that. |
| `import.rs` | As strict | Exit 4 and missing keys are allowed only in the new `import-outages`. There, one exit 4 excuses any number of missing keys. Skipping `lift_limits` on a ring with no emulation mends the script. The 138 refusals that it had shown are untraced. |
| Tests that pass `--gone` | As strict | The product demands more, and two new tests and a scenario's case demand its refusal. Ten commands that needed no flag, three of them in scenarios, now have `--gone=all`, a recorded cost. The three unit tests of the larger side went with their rule. |
| The erase tests | As strict | The stand-in is demanded exactly. The 413 moved with the limit, to 65,537 keys. The forgotten holder is still unnamed, but `erase` exits 4, which a test on real processes shows. |
| The simulator's judges | Stricter | Lost time is excused by machine and moment, `cannot_tell` only by a bid for that key's range, and two timelines no longer excuse a stop. |
| The simulator's liar and faults | As strict | The twist `liar` is unchanged, and four twists are added. The new disk and clock settings are zero by default. |
| The fault suite's excuses | Stricter | A known issue excuses 1% for 2%, and nothing late. Full runs allow no unknown outcome, though by the journal no full run has finished with that. |
| The detour, the slewed clock and the go-between | Stricter | Every seed for a share, 80 ms for 200, and a refusal for an arrival. |
| Rows removed: two equal pauses, newcomers and `recover`, the forming founder, the first member, the newcomer's seal, the long `SET`, short replies, the ready gateway, the slow receiver, the detour | Mended | Each has a recorded fix and a test that demands it. The long `SET`'s test is moved unchanged, so it still passes on any other refusal. |
| Slow clocks, and a far node's claim | Narrowed | Each keeps a row, and a test that is expected to fail. |
| Promises on equal pauses and on `recover` | Stricter | One exception is gone, and a refusal is promised. |
| Unit tests of admission, lanes, bundles and agreements | As strict | They follow changed behaviour, or went with a removed excuse. |

## Wording

No added line or commit message names an issue number or a path of the machine, or tells how the work was divided.
`journal/bugs/a-node-was-ready-before-it-had-caught-up.md` and about six other entries speak in the first person.

## Since then

Promise 15 has both clauses back, and the README is rewritten. The gentle copy has a hard bound. The odd node's wrong answers and panics have rates of their own. The deadlines in routes.rs, the advice on restoring disks, the follower's row, `gives_its_service` and the HTTP/2 reader are mended as advised, and what a suspend hides is a known issue.
Those mends had no further reader. The excuse after waking, `uplink.rs`, the switch's case for hashing and a test for promise 8 after a restart are not done.

One later change is weaker too, and had no reader: [a stored ring that grows late](../bugs/a-slow-copy-outlasted-its-judges-time.md) is a miss, where it was an error.
