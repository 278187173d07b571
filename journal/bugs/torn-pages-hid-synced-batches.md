# A passing read fault made a node erase synced batches

**Found by** an independent test of storage faults, on real processes.

**How it showed.** The witness and a journal's last 31 pages gave EIO for six seconds at a start. The node wrote zeros over them, and served as an intact member.

**Cause.** Any number of unreadable pages counted as one torn write, and all of the journal's tail was then zeroed.

**Fix.** One unreadable page in a journal counts as torn, and only that page is written. More is damage, whatever the witness says, since after a power cut it may lag.

**A wrong guess.** One page for the whole store was too strict: two power cuts in a row can tear two journals, as the crash tests showed.

**Cost.** A power cut that leaves several pages unreadable costs that node its votes.

**Test.** `a_passing_fault_of_several_pages_erases_no_batch` (store).

**The same mistake elsewhere** is in [a-bad-witness-hid-a-cut-journal.md](a-bad-witness-hid-a-cut-journal.md).
