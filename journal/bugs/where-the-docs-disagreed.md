# Where the docs disagreed

**Found by** an independent listing of every promise in the docs, which showed 21 places where two pages, or a page and the promises, differed.
Each was settled against the code. No promise was weakened: what breaks one is a [known issue](../../README.md#known-issues).

| # | the disagreement | verdict |
| --- | --- | --- |
| D1 | All promises hold, or 17 gaps | The gaps are bugs. See below. |
| D2 | Answered by the deadline, or within 11 s | By the deadline. The suite allows the client 1 s, on each port. A starved node's late answer is a known issue. "Pass a deadline" meant failing at it. |
| D3 | A key stays available, or gets 504 when its owner dies | It is promised. The limit that excused the 504 is now a known issue, as is the handover's. |
| D4 | As before within 15 s, or spared for an hour and closed for a day | Both waits are real, and known issues. |
| D5 | Who the owner is, and whether a range off its best hosts is a problem | Lookups lead to the successor, and a stand-in may order its writes. `check` passes a range that only awaits a better place. That wait is a known issue. |
| D6 | A dead member counts for 20 s, or 30 | The owner acts at 20 s, so that it is done by 30. That the vote goes early is a known issue. |
| D7 | A leap of the wall clock is a restart | A bug, [mended](a-clock-step-ended-a-quorum.md). |
| D8 | What a recovery may do | A lost delete is a lost write, and a recovery is outside promises 1 to 3. A write that takes effect twice breaks promise 4, and [is a bug](a-recovery-revives-a-void-attempt.md). |
| D9 | Who may write | No conflict. A token file is stricter than promise 6, and a local proxy writes as its own user. |
| D10 | Whether a read-only node can write | Owners refuse its writes. It is still trusted with its copies. Both pages now say both. |
| D11 | Whether revoking an invitation stops it | At a seed, yes. With the ring's secret it makes nodes until they are shut out. The table of keys now says so. |
| D12 | Every failure exits 2 | False. The page now points to the table of codes. |
| D13 | At most 20 GB, and power cuts need no care | A damaged store passes the cap, and a power cut may need the operator. The volunteer's guide now says so. |
| D14 | `--intact` brings back all such ranges | It may leave one alone, and exits 4. The guide was wrong. |
| D15 | Whether a version changes | At every write of a client. The glossary meant an owner's own rewrite. |
| D16 | Two hosts take writes beside an excused seat | The range is still on three hosts, and the write on a majority of them. Rule 19 now says that dead seats count. |
| D17 | When an export resumes | `commands.md` is right. The changelog left a condition out. |
| D18 | Which commands go on as the folder's account | The changelog's five. The others stay root, and hand over what they write. |
| D19 | The code called itself 0.2.0 | Mended: it is 0.3.0. Figures name the commit that "0.2.0" means. |
| D20 | Seven hosts, and 100% served in a cut | The README overstated both. It now gives the conditions, and the worst simulated run. |
| D21 | Clocks affect only speed | False. They decide deadlines, unmask a reverted node, and order recoveries. The late write is [mended](slow-clock-hid-a-late-write.md). |

## The 17 gaps of 0.2.0

The README's known issues replaced a table of gaps in `docs/promises.md`, and some that still held were lost on the way.

| gap | now |
| --- | --- |
| R = 2 with an old disk beside an emptied one | [Mended](a-pair-counted-a-blank-member.md) |
| A write that a slow clock let begin late | [Mended](slow-clock-hid-a-late-write.md) |
| Members that come to share a host | [Mended](a-quorum-on-one-host.md) for a whole quorum. The rest was lost, and is listed again. |
| R = 1 with any old disk; gentle repair; writes behind a long value; a busy key that fails for a minute | Lost or understated, and listed again |
| A handover with a long write in flight; file systems that defeat the reserve | Lost, and listed again |
| A range with no quorum holds back leaves | By design, and in `commands.md`. The leaver that misses a range is listed. |
| Starved nodes, stand-ins, bad lines (two gaps), an excused member, a recovered range behind a cut, a one-way cut, a hot key's flood | Listed throughout |

**Test.** None. The README's commands and both guides were run on real processes, but for the steps that need systemd or a router.
