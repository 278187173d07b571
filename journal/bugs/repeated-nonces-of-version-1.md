# What a repeated nonce let an outsider forge

**Found by** reading the code ([the first fix](../decisions/sessions.md)). No forgery was built.

**How it showed.** A node of `e25bc9c` opens to a stranger in wire version 1, under AES-GCM. Put back with its memory, with neither clock moved, it repeats a nonce.
Whoever recorded both texts can then alter that session's datagrams and frames, and later nodes believed them, writes included.

**Cause.** Later nodes seal nothing in version 1, but still delivered what came in it.

**Fix.** Nothing that AES-GCM sealed between peers is delivered, but for a probe, which says only that it arrived. The receiver answers with a ping in version 2, which moves
the sender on, and closes such a stream. The sender's ordinary retry brings the message. Probes stay, or a ring of `e25bc9c` could not test a newcomer's address.

**Cost.** A node of `e25bc9c` loses its first message to an upgraded peer that its table lacks.

**What stays.** The two texts under the repeated nonce can still be read. They are on the wire before any other node has a say, so only upgrading the sender ends that.
`test_a_node_of_e25bc9c_that_is_put_back_*`, in tests/test_known_issues.py, puts such a process back within a second, and gets two texts under one nonce. No change here can make it pass.

**Test.** `a_first_datagram_of_release_0_2_0_is_not_believed_and_is_answered_in_version_2`, in crates/net/src/session/tests.rs. Streams were tried only by a ring of both builds.
