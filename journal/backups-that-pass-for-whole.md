# Backups that pass for whole

**Found by** reading. All three are open, and no fix was built.

| how it shows | cause | what a fix would cost |
| --- | --- | --- |
| An export with no manifest that is cut between lines imports with exit 0. | It is byte for byte a whole export of a smaller ring. | A closing line, and an opening one that promises it. Every program that reads one record a line would break. |
| Piped changes apply whatever the ring holds, with a note and exit 0. | A pipe names no base. | A refusal without `--ignore-base`, which stops every script that pipes changes, and checks nothing. |
| `verify` accepts parts from different nights. | Each part is a command of its own, so they share no name. Together they do hold every span. | A flag that names the set. |

**Tests.** The two `known_issue_*` in `crates/cli/tests/client/misreading.rs` show the first two.
