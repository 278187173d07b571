# Nodes that were shut out served old records

**Found by** an independent test of the operator's tools.

**How it showed.** Two members of 0.4.1 lost their line. The operator recovered their range, and ran `require-version 0.5.0`. When the line came back, every get through them gave an old value, and they acknowledged five puts that the ring lacked. `check` passed.
Three members that had only been switched off did the same.

**Cause.** After the switch a node dropped all that an older one sent. So nobody answered their announcements, and 0.4.1 can't read `Tidings`. It passes `ShutOutBefore` on unread. 0.5.0 reads it, but never applies it to itself, so the next switch had the same gap.
No recovery is needed: a quorum of old disks that come back on the older release does it too.

**Fix.** [Their datagrams are answered with a word that takes every vote](../decisions/a-switch-stops-the-nodes-that-it-shuts-out.md), and from 0.5.1 on the notice itself stops a node.
An older member's hello is now welcomed. Once refused, a node that has lost every peer but its seed would send no datagram to be answered.

**Tests.** `upgrade-old-quorum`, from builds of 0.4.1 and of 0.5.0. `a_run_that_a_switch_has_shut_out_is_dismissed_in_words_that_it_can_read` freezes the bytes, and `a_node_that_a_later_switch_shuts_out_serves_nothing_and_keeps_its_records` covers the next switch.
Without the fix, the scenario's old members keep their votes, and 21 keys are not linearizable.

The first test now sees every get refused and no put acknowledged: after a cut, after a power cut, for 0.5.0 at its own shutting out, and in a ring that signed under 0.5.0 and was upgraded afterwards. Each ran once.

**Cost.** Up to three short datagrams a second to each older node that calls.
