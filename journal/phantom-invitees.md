# An invitation's users include some that never existed

**Found by** an independent test of access control. For 30 minutes after a node joins, `revoke invitation` also lists a "gateway or former node" for it, which looks like a stranger's use of the file.

**Cause,** from reading the code. A joiner chooses its ID as a gateway, under a key that it then throws away. The nodes that met that key list it.

**Not fixed.** No fix was tried.

**Test.** `test_revoking_an_invitation_names_only_those_who_joined` in `tests/test_known_issues.py`, which is expected to fail.
