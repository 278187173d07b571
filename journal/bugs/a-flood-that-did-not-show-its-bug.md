# A flood that did not show its bug

**Found by** CI. `test_a_flood_across_an_internet_leaves_no_write_unknown` is expected to fail, and twice it passed.

**A failed attempt.** Ten floods of the same ring passed too. Among 18 rings, the first flood left 3 to 446 writes unknown, and the second left any in only three.

**Fix.** Ten new rings each get the same flood, and none may leave a write unknown. The bug itself is open.
