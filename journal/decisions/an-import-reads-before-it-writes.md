# An import reads before it writes

[Idempotency keys](idempotency-keys.md) have since replaced this.

**The problem.** `import` and a bulk `delete` sent an unanswered batch again. If the first copy had been applied, the second undid any edit made in between.
A balancer's own retry did the same, unseen. This was thought to need owners that remember writes, since a read after the failure can't tell the old value from an edit. A read *before* the first try can.

| option | verdict |
| --- | --- |
| Wait out the fence, read, and resend on that version | The read may find the edit, and then overwrites it. |
| Name the unanswered keys, and exit 3 | Safe, but every import that meets a crash fails. |
| Send everything as `if_absent`, and read only what exists | Free for new keys. But if that answer is lost, an old value and an edit look alike again. |
| Read first, and put the condition only on the second try | A held first copy, or a balancer's, still undoes the edit. |
| **Read first, and put the condition on every try** | Chosen. |

A failed condition is followed by a read. If the key holds the line's value, the line is done. If not, and an earlier copy may have been applied, the key is left and named, with exit code 4.
If no copy can have been applied, the line goes once with no condition, or a busy key would never be imported.

**What stays.** A version never returns, but "absent" does. If the import adds a key and another client deletes it before the second try, the key comes back. That does need owners that remember writes.

**Cost.** Thousands of records a second, for 100,000 records of 500 bytes. Four nodes and the command shared three cores of a crowded machine, in the dev profile. The two commands ran in turn.

| | before | after |
| --- | --- | --- |
| New keys | 26.7, 25.5, 27.4 | 14.0, 16.4, 24.9 |
| Overwriting | 20.7, 27.1, 17.9 | 12.9, 11.3, 18.6 |
| Deleting | 23.5, 39.8, 23.9 | 18.3, 16.7, 17.4 |

The read asks for versions alone, by a header, which 0.3.0 ignores. It can go once owners remember writes.

Three imports that each had an entry node killed under them exited 0, with all 100,000 records stored. `no_second_copy_of_a_batch_undoes_an_edit` covers a lost reply, a repeat and a held copy.
