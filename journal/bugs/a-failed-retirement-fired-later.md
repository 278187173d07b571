# A failed retirement waited in the log, and a later `revoke` set it off

**Found by** an independent test of peers, on real processes.

**How it showed.** The entry node's line dropped during `authority retire`, which exited 2. The key went on inviting. A `revoke`, much later, shut out all five who had joined since.

**Cause.** Only the node that stored a retirement put it in force, and only if its next read succeeded. Nothing else read the log until the next order.

**Fix.** A node reads the log whenever its own copy of a page has changed, and at each start if it has one, until a read succeeds. So does an entry node that was left in doubt,
since keepers of 0.4.0 don't. The command says that the retirement may have been stored.

**Not chosen.** Calling it off: no reader can tell whether an absent node has put it in force. Having the owner poll: an idle ring would pay for ever.

**What stays.** If the entry node dies for good and every keeper runs 0.4.0, the retirement waits until one of them is upgraded.

**Cost.** One get by each keeper for each change of the log, and for each start.

**Tests.** `a_stored_retirement_that_nobody_spread_takes_effect_by_itself`, in crates/cli/tests/node/orders.rs. Two tests in retirements.rs staged a stored notice that nobody had heard, which now mends itself
in seconds. `of_a_revocation_and_its_keys_retirement_*`, in crates/node/src/notice_log.rs, holds that state still for them.
`a_retirement_that_a_cut_interrupts_*` follows the finder's steps with a real cut, and fails with 0.4.0. The finder's own script [stops in its set-up](invite-with-a-retired-key.md), as it invites with the key that is by then retired.
