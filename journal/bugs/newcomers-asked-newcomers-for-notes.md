# Newcomers asked newcomers for notes

**Problem.** With three copies, joins and leaves alone gave `cannot_tell` to [4 to 16% of a recorded load](../figures/an-independent-test-of-0.5.0.md#breaches-that-are-no-wrong-answer). That broke promise 9.

**Cause.** A simulated ring of six, with 700 busy keys and a change every 2 to 8 s, showed it in one seed of eight. Three nodes that joined within 4 s became all the members of one range.
Each asks for one key's [dropped notes](../../docs/internals/resending.md#dropped-notes) every 5 ms, and chose whom to ask when the key's turn came. While it was copying it knew no member, and gave the key up.
Once it was seated it asked the present members, who were as new as itself. The former ones had the notes, and were running.

Dates could not help. No orderer of such a range lasts the 47 s that a first date takes, and a key with 16 writes in that time needs its notes in any case.

| option | verdict |
| --- | --- |
| A copy carries the notes | It needs a new format, and puts each busy key's last minute ahead of the records. Notes also need two members' word. |
| An heir declines a range until it has the notes | It would hold up every handover beside many busy keys, tagged or not. |
| **Note the members as each record comes** | Chosen. A copy's sources count, so the questions begin during the copy. An orderer that holds a write asks those former members too. |

**Result.** The twin failed no put in 24 seeds. On real nodes the same recorded load had `cannot_tell` in one run of two before, for 1,180 of 51,063 tries. Four runs after had it for one try of 182,511, and broke no promise.
Two stories in `long_shots/idempotency.rs` replace every member of 400 busy keys at once, and fail without the mend.
