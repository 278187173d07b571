# Edited notes outlived their row

**Found by** the simulator, in seed 50001198 at 7c793066.

**How it shows.** A member's disk is edited so that a record's notes lose their idempotency keys. The member restarts, and the orderer mends the row. Later the member orders the range, and more writes push those notes out of the trail.
The first write is sent again with its key, and is applied a second time.

**Cause.** A member remembers a busy key's notes from each write that it takes, and from the row that the write replaces. That row was the edited one.
A salt covers only a note's ID, tick and whether it applied, so the true note then seemed known already, and the edited one stayed in memory.

**Fix.** A replaced row's notes are remembered only if the row has been swept. Otherwise they count as saved notes do, once another member has the same.

| other fix | verdict |
| --- | --- |
| Let the salt cover the whole note | It changes every stored trail's meaning, and an edit could still fit it. |
| Let the orderer's note replace a remembered one of the same salt | A note that the new trail has already dropped would stay. |

**Test.** `edited_notes_are_not_remembered_once_their_record_is_mended`. The earlier story sent the write again while its note was still in the trail.

**Left.** By reading, an orderer that lacks a key's notes takes them, or a denial of a tag, from one running member. So a changed program can have a resent write applied twice. That has [since been mended](a-liar-had-a-write-applied-twice.md).

## The feed's waiting pages

An independent test altered a running node's memory, and its followers got 295 of 300 records with wrong bytes under true versions. Every cache was checked at each use, but the pages that a node reads ahead for a follower were not,
and the simulator's fault did not reach them. Each record now waits with a print, and if one differs, all that waits is read again. The sum would not do: it leaves out the writer and the tick, which followers are given.
`records_that_memory_alters_while_they_wait_are_read_anew` tests it, and seeds now alter those pages too. The first mend dropped only the altered pages. One of the next 200 seeds with few copies showed that the reply, now empty, then vouched for the pages behind them.
An answer that is being put together within one request is still unchecked.
