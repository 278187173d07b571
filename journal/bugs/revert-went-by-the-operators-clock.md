# `revert` counted an age by the operator's clock

**Found by** an independent test of the operator's tools. With a clock two hours fast, `--since 1h` found nothing. With a slow one it deleted sound work. Both exited 0.

**Cause.** The age was taken from this machine's clock, and compared with times by the replicas'.

**Fix.** An age is refused unless that clock is within 10 s of the ring's. Each page of the feed says how far its ticks are from the time that a change would be given, and the reply has that time as `now`. A time for `--since` needs no clock, and is taken as before.

The first fix asked only the node's clock and the ticks. An independent test of it ran the gateway on the operator's machine, as is usual. A clock that was 20 minutes slow or 50 s fast then passed, since ticks leap by ten minutes and more, and a cursor's are rounded down.
That check stays for nodes of 0.5.0, which tell no time.

To count the age back from `now` would refuse less. But it is one range's time, and a refusal is safe whichever clock is wrong.

**Cost.** Two to four bytes in each page, which 0.5.0 reads past.

**Tests.** `test_revert_counts_no_age_by_a_wrong_clock`, and `a_reply_tells_the_time_by_the_replicas_and_not_by_its_own_node`.
