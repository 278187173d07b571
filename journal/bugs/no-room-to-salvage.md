# A second copy of a store asked for twice its size

**Found by** independent tests of storage and of upgrades, on real processes.

**How it showed.** A damaged store of 140 MB waited for 268 MB of free room, with 226 free, and its node served nothing. A store of format 1 with 171 MB asked for 314 MB to be converted.

**Cause.** The new store was filled with a running node's limits, so 96 MiB was set aside for its journals and merges, however small it was.

**Fix.** Its journals and tables are a 64th of what it will hold, and it asks for about a sixth more than its rows. Both stores above now fit.
The test of the upgrade must upgrade the other members too, as those of 0.1.0 are refused.

**Cost.** A store of under 2 GB is merged up to twice more on its way.

**Not fixed.** A second copy must still fit. So a damaged node whose store takes over about two fifths of its disk waits for an operator.
Deleting each file once it is copied would turn a passing read fault into a loss. Linking the sound tables into the new store needs no room at first,
but no merge could free them while the damaged store is kept. Starting empty would let `recover` pass over what may be a last copy.
`test_a_damaged_node_with_no_room_for_a_second_copy_comes_back` in `tests/test_known_issues.py` is expected to fail.

**Test.** `a_copy_needs_little_more_room_than_its_rows_and_takes_no_more_than_it_asks_for` (node).
