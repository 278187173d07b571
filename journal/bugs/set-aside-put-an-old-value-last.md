# `set-aside` printed one key's oldest value last

**Found by** an independent test of the recovery guide.

**How it showed.** A node missed two recoveries. An import of its set-aside records gave every key its later value but one, which got the earlier.

**Cause.** Our own 8577f002. It moved the first line to the end, so that the file could not pass for a cut export, and forgot that a key can come twice.

**Fix.** The first line is printed as soon as its key comes again. A repeated key is no export's either.
Swapping the first two lines was weighed. That can put lines into the order of their IDs, if the first recovery set only one aside.

**Test.** `the_lines_leave_the_order_of_an_export_and_each_key_keeps_its_own`.
