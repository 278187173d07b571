# `verify` passed unnamed parts of two backups

**Found by** a reading of the stated limits, and shown by an independent test of the operator's tools. A second backup's last part failed, which left the first one's file. `verify` called them whole.

**Cause.** Parts with no name were allowed eight hours between them, as named ones are.

**Fix.** They are allowed none, but for the second by which a manifest's times are rounded. Parts that pass were then exported in one unbroken run, side by side or in turn, and hold just what one backup in that order would.

| option | why not |
| --- | --- |
| `--part` needs `--name` | A nightly script would stop making backups, which is worse than one whose check complains. Existing files would still pass. |
| Refuse all parts with no name | It also refuses parts that ran side by side, of which nothing is in doubt. |

**Cost.** Unnamed parts that are exported with pauses need `--ignore-times`. So may large ones in turn, as a file is read back after its time is noted.
A script that gives every backup the same name is still told apart only by eight hours.

**Test.** `parts_with_no_name_are_one_backup_only_if_no_time_lies_between_them`. The test of the eight hours now names its parts.
