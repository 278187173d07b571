# Listed keys could steer a terminal

**Found by** an independent test of access. U+009B, DEL and U+202E came through `export`, `diff` and `--dry-run` as they were.

**Cause.** JSON escapes only what is below U+0020.

**Fix.** On a terminal, these lines and those of `set-aside` get the escapes of `--json`. Files and pipes get the same bytes as before, since exports are compared byte for byte.

**Test.** `listed_keys_cannot_steer_a_terminal`.
