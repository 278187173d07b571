# True names undid a live ring

**Found by** an independent test of [`--gone`](../decisions/a-recovery-needs-word-of-who-is-gone.md), on real processes, 2 times of 2.

**How it showed.** Three nodes of six were switched off. Three newcomers joined, the other three old nodes left, and the ring took writes. The first three came back behind a cut.
`recover` there listed just those that had left. The operator named them, truly, and it exited 0. Once the cut healed, 300 of 300 acknowledged puts read as their older values.

**Cause.** The command took the survivors' roster for the last. A member that was off can't know that the others handed the range on before they went.

**Fix.** Names explain a range only if one of its members is still the run that the roster seated. Otherwise it needs `--gone all`, which would have been false here.
The refusal's advice also had its line breaks escaped, as an error's are. It is now printed before the error.

| option | why not |
| --- | --- |
| Always `--gone all` | It would be passed by habit, where names can still be checked. |
| Going by the members that a stall lists as restarted | A member lists them only once it has tried for a quorum. The seats show it at once. |

**What stays.** A survivor that was asleep or cut off, and did not restart, looks like one that saw the others die. The guide's condition for names now rules that out, and rests on the operator's word, as for any cut.

**Tests.** `test_names_are_not_enough_where_the_only_survivor_has_been_off` in tests/test_recovering.py, and `no_name_explains_a_range_whose_members_have_all_been_off`.

**Cost.** After a power cut that destroys some members, names no longer do. A lost range in `/v1/check` has a new field, `has_steady_member`.
