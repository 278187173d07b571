# One row blanked all its node's fellows

**Found by** an independent test of the operator's tools, on real processes. A stopped node's notes of its fellows' progress were changed by one bit each.
All eight sound nodes then took their own disks for old, and every get was refused until `recover`.

**Cause.** A node believed any peer's word that some run of its disk had come further.

**Fix.** A node puts a keyed sum on its progress, in pulses and postmarks, and fellows keep and repeat it. The key comes from `node.key`, so it outlasts the store. Only that node checks the sum, so it needs no signature.
A postmark names no life, so the sum has two halves: one for the run and its life, and one for the run and its count.

| other fix | verdict |
| --- | --- |
| A second word | One restarted survivor is all that exposes two old disks of three after a power cut. |
| Believe only runs that the disk has been through | An old disk has not been through the run that gives it away. |
| Sums in pulses alone | Votes tell progress between pulses, and an edit could raise that count. |

**Mixed rings.** Runs of 0.5.0 made no sums. Word with none counts from a node of 0.5.0, until the switch. It also counts while a disk that 0.5.0 left has no seat for this run, so a backup from before the upgrade is still given away.

**What stays.** Such a backup is no longer given away by word that comes after it has been seated, unless a later run of it made sums. One old disk is survived all the same.
An edit can still blank nodes in the seconds after their upgrade, which stops a range if most of its members are upgraded at once.

**Test.** `altered_notes_of_its_fellows_unseat_none_of_them`, before and after the switch.
The script that found it looks for notes of two fields, and would now change nothing. With that pattern mended, and a check that it changes the row, it passes on real processes.

**Cost.** 5 to 7 bytes in each postmark to a fellow, 22 in a pulse, 11 in each saved note, and two hashes for each synced batch and each pulse.

The longer postmarks redrew every simulated seed, and four tests then missed. None was changed.

| test | what is known |
| --- | --- |
| Seed 251 | In a storm of joins and leaves, a newcomer's write must name its range's epoch, which changed seven times in 7 s. It was refused. |
| `the_side_of_a_deposed_orderer` | A write is refused 1 s after a cut heals. Without this change, 7 of 200 reshuffles fail so. |
| `a_flooded_orderer_does_not_take_its_line_for_slow` | One seed of 60 missed. It was not traced. |
| `each_side_of_a_cut_keeps_a_time` | A snare never fired, which none of 30 reshuffles showed again. It was not traced. |
