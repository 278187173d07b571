# Pages were paced by the upload cap, and not by the line

**Found by** an independent test of connectors, on real processes. 0.4.1 has it too.

**How it showed.** Three members had uplinks of 1 Mbit/s, and the default cap of 8. The ring was idle.

| | before | after |
| --- | --- | --- |
| `export` of 10,000 records of 500 bytes | Exit 2 after 56 s, with 598 | All, in 24 s. The lines' floor is about 15 s. |
| `follow --all` of 7 MB, with eight values of 500 KB | 5,091 of 6,008 after 100 s, and 24 MB sent | All, in 45 s, and 9 MB sent |

Those are single runs of the finder's cases, on three cores of a crowded machine. Each then held in five more.

**Cause.** Two halves fed each other. A sender read 2 s of its line for each page, and took on 5 s more. The asker waited by its own line's rate, and asked again. A feed's second poll was often answered `Later`, which ended the trip, so the first page was dropped when it came.

**Fix.**

- A page is sized by the lesser of the cap and the measured line. None is read that would wait over 0.6 s for either. The transport lets short messages pass long ones, so a page also waits for a longer page that is still there.
- An announced page is not asked for again while a long message is arriving from its sender. That covers a long record, and the first pages, which go by a guess at the rate.
- An empty reply is `caught_up` only if the spans that it lacks are silent. By reading, `follow --once` would otherwise exit 4 at any page that takes over 6 s.

| option | verdict |
| --- | --- |
| The sender announces each page again until it has left | Not built. It would serve older askers too. But the transport names no message, so the core can't tell which pages have left, and a busy flow would announce them all. |
| Hold pages back until the transport is nearly empty | Not built. They would wait behind a dead asker's, and need a limit of their own. |
| Wait behind every value, however long | Not built. One put of 1 MiB would hold all listings up. |

**Tests.** `crates/sim/tests/slow_lines.rs` counts the bytes that are sent. The simulator has no partial messages, so `a_page_is_not_asked_for_again_while_its_senders_bytes_arrive` and its like in `serve/feed/tests.rs` show the asker's half.

**Cost.** A page that is lost while its sender brings other long messages is missed for up to a minute. A flow loses one only when it is given up. No message changed.

## Refreshes starved unread parts

While a range is sent whole, what has been sent is polled again every 5 s, and that went first. Where a follower's polls are 5 s apart, as when many share an upload cap, it never read on.
An independent test saw 13 followers not catch up in 45 s, and seed 50014005 showed it. Refreshes and unread parts now have half of the polls each, by lot, as followers take turns and a strict alternation could lock with those.
`a_range_is_read_to_its_end_though_a_refresh_is_due_at_every_poll` shows it.
