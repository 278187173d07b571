# `invite` with a retired key said that its invitation admits nodes

**Found by** an independent test of the commands.

**Cause.** The command works with no ring in reach, and never looked at any notices.

**Fix.** It refuses if the folder's own node, or one named with `--node`, has heard the retirement. With neither, it says that it could not check.

**Test.** `a_retired_key_writes_no_invitation`, in crates/cli/tests/node/orders.rs.

The script that showed [the retirement that fired late](a-failed-retirement-fired-later.md) invites with the retired key, so it now stops in its set-up. It holds if it writes that invitation first.
