# `erase` spent the reserve

**Found by** an independent test of full disks, on real processes.

**How it showed.** Another program kept every disk full. Erasing 44,000 keys took one node's reserve from 60 MB to nothing, and erasures then got no answer. Deleting 59,000 left 52 MB.

**Cause.** Each patch drew the room for its `wipes` file from the reserve, and then removed the file. The other program took those blocks.

**Fix.** A cramped store makes that file of a spare, and blanks and returns it, as it does its journals and tables. The file loses its name first, so that no opening finds it blank.

**Cost.** Two more syncs for each patch, in a cramped store only.

**Tests.** `a_cramped_store_gives_up_no_file_as_it_wipes`. The test of power cuts in an erasure now runs on a cramped store too. The run with 44,000 keys was not repeated.
