# Tokens that were withdrawn from their file still worked

**Found by** two independent tests, of access control and of clients.

**How it showed.** A token with `#` before it became another token, `#` and all. And deleting the only read token left it working, and blocked
every later reload, so that a write token that was removed afterwards still wrote.

**Cause.** The node skipped only empty lines, though the commands skip comments in the same file. A port needed tokens only while it had some,
so an empty file had to be an error, and any error dropped the whole reload.

**Fix.** Comments are skipped. A port needs tokens because of its flags, so a reload may leave it with none, and it then admits nobody.
Tokens and the certificate are reloaded apart. [The start had to follow](an-emptied-token-file-stopped-a-restart.md).

**Cost.** A reload of an emptied file now locks clients out, where it kept the old tokens.

**Tests.** `host_passes_a_hangup_on_and_a_token_that_is_commented_out_stops_working` in crates/cli/tests/node/fleets.rs, and
`test_a_hang_up_replaces_tokens_and_certificates_unless_they_are_bad` in tests/test_access.py.
