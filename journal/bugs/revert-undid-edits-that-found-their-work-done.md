# `revert` undid edits that found their work done

**Found by** independent tests of `revert`.

**How it showed.** A vandal removed a member from a set, and so did an editor. `revert`, or its saved plan, put the member back with exit 0.
It also said "0 in doubt" where an honest edit had followed the vandal's before the next poll, or had taken the set's last member.

**Cause.** The editor's removal left no trace in the feed or the version. And `revert` looked only at keys with a line in the vandal's name.

**Fix.** An edit of members that follows another named writer's change is a change, with a new version, even if the members stay.
[The first attempt](an-edit-shielded-a-vandals-members.md) kept the version and hid vandals. Three more rules prevent that:

- `revert` names each set or counter that another edited after a gap in its revisions.
- A removal from a deleted key leaves the deletion in its writer's name, after a gap and with a new tick.
- Another's deletion of a set may be the removal of its last member, so it counts as an edit.

**Not chosen.** A flag in the trail with a condition of its own would keep the ETag. Members of 0.4.0 would drop the flag, and its gateways refuse the condition.

**Cost.** Such an edit changes the ETag. A vandal's work stays, named, under any such edit, though that be of other members. Busy counters are named, with exit 4,
and `revert` holds the key of every set and counter that has changed since `--since`. An orderer of 0.4.0 still leaves no trace.

An earlier test had `revert` remove a vandal's `spam` after an editor had added the old member `a` again. It can't be restored as it was:
an editor who adds `spam` itself leaves the same state, and must not be undone. Only the edit's members tell the two apart, and no trail has them.

**Tests.** `test_a_reverts_plan_undoes_no_removal_that_found_its_work_done`, `test_an_edit_that_finds_its_work_done_is_not_undone_and_hides_no_vandal`.
