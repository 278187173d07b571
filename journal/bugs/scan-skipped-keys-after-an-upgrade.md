# A `SCAN` skipped keys when its node was upgraded

**Found by** an independent test of clients.

**How it showed.** A scan that began on e25bc9c skipped 498 of 512 keys, with no error, once its node had been upgraded.

**Cause.** That release's cursors are the top 64 bits of an ID, and later ones the top 46. Any number under 2^46 was taken for the later kind.
An old cursor in the first 2^-18 of the ring, the first 7,600 keys of 2 billion, then stood for an ID 2^18 times as far on.

**Fix.** A cursor's last 12 bits are now zero. Any other is read as 64 bits, which never moves a scan forward. Nodes of a18be24 read the new cursors rightly.

**Why no fix is complete.** Every number is a valid cursor of e25bc9c. To be safe for all of them, cursor c must start at or before c * 2^64,
and then cursors of 14 digits, the most that Lua and PHP keep, can't cover the ring. A mark outside the number, such as a leading zero, is lost
by clients that parse it. So one in 4,096 of those early cursors is still misread, once, in a scan that spans an upgrade from e25bc9c.
A node could trust only the cursors that it remembers giving out. An old cursor can equal one of those too, and a scan through a balancer would start over at every call.
`known_issue_an_old_cursor_that_bears_the_mark_skips_keys` shows what is left.

**Cost.** A scan that goes on from a cursor of a18be24 starts over. A cursor stands for 2^-34 of the ring, an eighth of a key among 2 billion.

**Test.** `no_cursor_of_64_bits_moves_a_scan_forward_unless_it_bears_the_mark`, in crates/api/src/resp/scan.rs.
