# Replaced values go beside the changes

**Problem.** A poll gives only each key's present record, and polls are 0.2 to 3 s apart. That was a stated limit. An independent test of the operator's tools had a vandal overwrite each of 100 edits after 50 ms.
About 70 were in no archive, though the follower kept up, so `revert` put older values back or left the spam.

| option | why not |
| --- | --- |
| Keep old values on the replicas' disks | Every write would cost twice, and deleted values must leave the disks. |
| Send the earlier state among the changes | A cursor is rounded down, so a follower is sent repeats. It would then see a key go back, which promise 12 forbids. |
| Keep every state | A busy counter would fill the memory. `revert` needs only the last before the writer's run. |
| Poll more often | It costs every orderer, and a bot can always be quicker. |

**Chosen.** While it is polled, an orderer keeps a fresh value that another writer replaces, for a few laps. It goes in a list of its own, in the page and in the reply. Only `follow --out` uses it, and marks its line, so that `history` and `revert` skip one that is no news.

It is shown under the rule of its page: the key's present record is chosen, and within one ballot that record's history has the kept state. So it is never a write that was not applied.

An erasure drops what the orderer keeps. The followed node may hear of the erasure first, and poll again, so it takes no such values of those keys for 20 s.

**Cost.** Up to 4 MiB at an orderer, and nothing in a ring that nobody follows or whose writers have no names. The page and the reply each have one more field. Release 0.5.0 reads past both, so no switch is needed.

**What is left.** The value is only in one node's memory, so it is lost if the orderer changes or the follower is away for those seconds. So is one that takes over 1 MiB together with its successor. `revert` names those keys, as before.

**Tests.** `a_value_that_another_writer_soon_replaces_still_reaches_a_follower`, `test_no_replaced_value_reaches_an_archive_after_its_erasure` and `test_revert_puts_back_an_edit_that_was_replaced_at_once`.
