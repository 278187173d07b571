# Later guards hid two clauses

At 81ceaff1, CI's removal of clauses found no script that missed two of them.

| clause | why | now |
| --- | --- | --- |
| `a-restarted-fellow-clears-nobody` | The restarted owner had saved the member's progress, and gave it away by that. | The story also runs with that word lost. |
| `a-promise-tells-the-time` | Not traced. The guess was that postmarks now tell the time, but the story still passed with them lost. | A unit test of the owner, which shows no undone write |
