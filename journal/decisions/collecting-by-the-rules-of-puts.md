# Collecting by the rules of puts

**Found by** an independent test of the archivist's commands.

**How it showed.** `--collect` stopped for good at one refused key, and hid missing members when resumed.

**Cause.** Any lasting refusal ended an import, and only a key's last line was reported.

**Fix.** `wrong_kind` and 413 make bad lines. Any missing member names its key.

**Cost.** Lines that went as one addition are left out together.

**Test.** `crates/cli/tests/client/later_edits.rs`.
