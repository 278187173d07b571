# `invite --out` replaced a device

**Found by** an independent test of access control.

**How it showed.** `invite --out` on a device or a pipe exited 0, and left a regular file in its place. Under `sudo` that could be /dev/null.

**Cause.** Anything of length 0 counted as an empty file.

**Fix.** Only a regular file is replaced. It costs nothing.

**Test.** `an_invitation_replaces_no_socket_or_device`, in crates/cli/tests/node/invitations.rs.
