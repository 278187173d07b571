# A mistimed suspend passed for lost time

**Found by** an independent test of the packages. One of three members slept for 6 s, and another died. The sleeper began a new run, and the range served none of 100 gets.

**Cause.** Unless the processor's counter runs on, Linux times a suspend in whole seconds. The sleeper's steady clock was 0.8 s off, and peers vouch only to within 0.25 s. With the other sign, the member that stayed up restarted.

**Fix.** The driver sees a suspend as time that the monotonic clock has missed, and a pulse tells how many its run has had. Two clocks may part by a second more for each suspend since they were measured, up to two. They are measured again at once, which ends the allowance.

**Tests.** `a_suspend_that_the_kernel_mistimes_is_no_restart`, with three suspends in a row at each of six errors, and `a_suspend_excuses_no_later_freeze`. On real processes there was no new run, and all 100 gets were served, in five runs of five.

**Cost.** For a few seconds after a suspend, peers' clocks show no loss of under 1.25 s, or 2.25 s after two. Nothing could: it is just what a sound machine shows. Their memory of its disk's progress still does. Both nodes need 0.5.1.
