# Three gaps in erasing an archive

**Found by** an independent test of backups, which saw the third and read the other two in the code.

| what | cause | fix | test |
| --- | --- | --- | --- |
| A value stayed in a line that a power cut had torn, with exit 0. | Lines were chosen by their keys. Zeros may stand for a key, or for the end of another key's line. | Every line past the cursor that can't be read is blanked. One before the cursor may be another key's last copy, so it stays, and `erase` fails and names it. | `a_line_that_has_lost_its_key_keeps_no_value_unnoticed` |
| A follower could save a value after its erasure. No real run has shown it. | It drops the first reply after a scrub, and asks afresh. An empty reply used that up, and the next could be one that the node had read ahead. | An empty reply is dropped too. | `a_scrub_keeps_every_line_in_its_place_and_takes_a_torn_one_too` |
| `revert` called an erased key "changed since", and exited 0. | The erasure's own delete passed for another writer's edit. | It names the key as erased, and exits 4, as the guide says. | `test_revert_names_a_key_that_was_erased` |

**Cost.** A scrub parses every line of the files that it reads, where it used to compare only their keys.
