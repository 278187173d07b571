# A notice stopped a node whose disk hung, and was forgotten if the disk was full

**Found by** independent tests of access control and of storage.

**How it showed.** With one node's syncs hanging, any notice made every request through it fail. With a disk that was full for a moment, `revoke`
exited 0, and after a restart the gateway that it had shut out wrote again.

**Cause.** A notice was saved once, on the thread that reads datagrams and under the transport's lock. A failure was only logged.

**Fix.** A task saves a copy on another thread, and tries again each second until it has. `/v1/announce` answers only once the notice is on that
node's disk, and otherwise says that the outcome is unknown. Saves take turns, or one that waited for the disk could land over the second key of a join.

**Considered and left.** Drawing on the reserve. The retry covers a passing shortage, and the command reports a lasting one.

**Cost.** A node whose disk hangs takes 1 s longer to stop.

**Test.** `a_notice_that_cannot_be_saved_is_in_force_and_is_saved_once_it_can_be`, in crates/net/tests/transport/membership.rs. A disk that hangs needs root, and was tried on real processes.
