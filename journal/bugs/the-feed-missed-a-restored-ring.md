# The feed missed the restore of a whole ring

**Found by** reading, after an independent test had shown it of a lone node.

**How it showed.** Every node was put back from a backup. A follower got no `reread`, and kept what the ring had lost.

**Cause.** The ticks followed the clocks past the cursor, and nothing else told the two histories apart.

**Fix.** A member that keeps running gives old disks away. So an owner whose promises all come from restarted members begins a new [era](../../docs/internals/feed.md), and a cursor of another era gets the span whole.

**Not chosen.** Comparing ticks: the lost history's may be ahead of the restored one's. Comparing dates: that rests on clocks.
A name that must match exactly: a large ring's cursor could never be rounded again, and every merge would cost a reread.

**Cost.** A restart of all of a range's members can't be told from a restore, so followers read it again after a power cut too.
Bounds, pages and each step of a cursor grow by up to ten bytes, or 19 once joined. For an hour after such a restart, cursors are not rounded across ranges:
above 1,024 ranges, a follower that changes nodes then reads spans again, and `diff --undo` may ask to be run again.
Release 0.4.0 skips the era, so its nodes and its cursors still miss a restore.

**A test that raced.** `a_reverted_owner_does_not_install_a_seal_that_it_had_withdrawn` began to fail, as it did under 2 of 60 reshuffles both before and after.
Its owner was found out and went blank before the dead member's successor had a seat, and one intact copy of three rightly stops. For a time the story shielded the owner until then, which a second reader found less strict. It now lets the race run. It allows a stop only with a blank owner beside the dead seat, and the recovery must then keep the put. It holds under 200 reshuffles, of which seven failed its first form.

**Tests.** `a_ring_is_sent_whole_each_time_that_it_is_restored_and_not_for_later_faults`, `eras_share_a_step_only_once_they_are_old`.
