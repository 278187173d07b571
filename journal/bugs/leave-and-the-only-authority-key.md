# `leave` let a founder's folder be deleted with the only authority key

**Found by** an independent test of the guides.

**How it showed.** The volunteer's guide says that the folder can be deleted unless `leave` says to keep it. On a founder it did not.

**Cause.** Nothing looked for the key.

**Fix.** The node looks at its start and as it leaves. `leave`, the node's log and the refusal to start again all say to keep the folder. No node can know of backups, so any key counts, and the leave is not refused.

**Test.** `leave_says_to_keep_a_folder_that_has_an_authority_key`, in crates/cli/tests/node/orders.rs.
