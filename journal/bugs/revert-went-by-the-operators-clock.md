# `revert` counted an age by the operator's clock

**Found by** an independent test of the operator's tools. With a clock two hours fast, `--since 1h` found nothing. With a slow one it deleted sound work. Both exited 0.

**Cause.** The age was taken from this machine's clock, and compared with times by the replicas'.

**Fix.** An age is refused unless that clock agrees with the node's, and roughly with the ring's ticks. A time needs no clock, and is taken as before.

To count back from the ring's time would refuse less, but no reply has it. The node's clock is one volunteer's, and may be this machine's too. Ticks leap by ten minutes.

**What is left.** If this machine and the node share a clock that is under half an hour slow, only the node's own status says so. One that is fast passes only while ticks have leapt.

**Test.** `test_revert_counts_no_age_by_a_wrong_clock`.
