# Silent nodes slowed `revert`, and an old one ended `follow`

**Found by** independent tests of the fix for [far nodes](follow-never-turned-to-a-far-node.md); the second by reading.

**How it showed.** With ranges down, `revert` and `follow --once` took 28 s beside six silent nodes. A lag could also turn `follow` to a node with no feed, where it exited.

**Cause.** Each node was waited for in turn, and any node's lasting error ended the command.

**Fix.** All untried nodes are called at once, and the first to answer is asked. An error ends nothing while another node is known to answer.

**Tests.** `crates/cli/tests/client/following.rs`.
