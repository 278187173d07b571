# A stall of the processors passed for a slow line

**Found by** the fault suite's `handoff-freeze-*` and `handoff-kill-sender` on a crowded machine: 9 of 12 runs, with eight rings on eight cores.

**How it showed.** For seconds on end a node refused gets and puts at once, as `overloaded`, at 120 requests a second.

**Wrong guess.** That the late pongs of a paused neighbour were the cause. They were in 2 of 30 cuts of the rate, and most cuts had no pause near them.

**Causes,** from a build that logged each cut, refusal and long round.

| what | fix |
| --- | --- |
| Three pings running each waited 70 to 400 ms for a processor. The gauge took what had got through that stall for the line's limit, and fell from megabytes a second to as little as 32 KB. The node was strained at every such cut. | A strained node sets a new limit only for a queue that has stood for a second, or for losses. |
| The same with no strain, in 1 of 5 runs of `line-reordering`: three pings running were held back by 51 to 58 ms, and the rate fell to 50 KB. | A queue of under 120 ms must stand for a second too. |
| A paused neighbour's pongs counted as two of the three. | A ping is ignored if one that was sent a second later has met no queue. |
| A driver lost its processor between taking requests and beginning them. None had begun in that period, so the line seemed to move at three a second. | A line has a pace only once the window has held it back. |
| Long rounds narrowed the window to 16 under any load, and the requests for a dead owner filled that. | They do so only with over 128 requests in the window and the line. |

**Cost.** A strained node finds a line that has shrunk up to a second later, and any node one that is only just too slow. The overload figures were not measured again.

**What is left.** On cores so crowded that a round of 9 ms waits 300 ms for them, a failover takes over 4 s, and `handoff-kill-sender` still fails now and then.
With ninety nodes on eight cores, `line-reordering` failed 5 of 40 runs. In one, nodes had published positions that were up to 100 ms apart, so replicas lay out of the ring order that the suite expects. The other four were not traced.

**Tests.** `a_stall_of_busy_processors_is_no_limit_but_a_line_that_shrinks_is`, `a_line_that_holds_some_pings_back_has_no_limit_for_that` and `the_answers_of_a_neighbour_that_was_paused_are_no_sign_of_a_queue`, in
crates/core/src/context/budget/tests.rs. `a_stall_between_taking_requests_and_beginning_them_refuses_none` and
`a_shortage_of_processor_time_narrows_the_window_only_under_a_flood`, in crates/core/src/serve/admission.rs.
