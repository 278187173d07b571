# Erasures beside leaves and reverts

> Superseded in part by [`erase` forgets a node only on proof](../decisions/erase-forgets-only-on-proof.md).

**Found by** an independent test of erasing, before any release had these faults.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| While an unrelated key was being erased, `revert` could not put back 22 of 60 edits. | Any order, and the hourly clearing, dropped all the replaced values that an orderer keeps for followers. | An order drops those of its keys. The rest expire in 10 s as ever. The promises now state the sizes too. | `an_erasure_drops_the_replaced_value_of_its_own_key_alone` |
| `ring` called a node of 0.5.0 lost after a clean leave. | Only 0.5.1 says that it goes for good. | For earlier releases, the list and count of lost nodes use the old rule: it departed while closed. | `a_node_of_an_earlier_release_that_has_left_is_not_lost` |

## Still open

- **`erase` calls such a node away until it is revoked.** The old rule also fits a node that was stopped with a full disk or in mid-leave, which has values and will be back. So the registers don't use it. `known_issue_an_old_leaver_is_away_for_good`.
- **`erase` skips a node that lost power just after its farewell.** The node says that it has left before it lingers, and its folder is marked afterwards, once the core has stopped. It can't be marked sooner, as a seat that arrives meanwhile calls the leave off.
  A fix needs a last message after the mark, which the runner has no way to send. None was tried. `known_issue_a_leave_that_is_broken_off_passes_for_done`.
- **A register forgets a node that is off, after 64 later ones have been revoked.** Revoked nodes keep their places, as the core doesn't know who they are. A fix must drop them first, and have `erase` exit 4 once any other has been dropped. None was tried. `known_issue_a_register_drops_an_absent_holder`.
