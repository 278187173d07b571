# Three ways past a postmark

**Found by** a reading of [the first fix](a-reverted-member-proved-old-values.md), and then shown in the simulator. None was shown on real processes.

**How it showed.** A member of three votes for a put, and is put back with its memory and both clocks. With the laggard it then proves the old value, though the owner is in its reach.

| cause | fix | test in `long_shots/reverted_members.rs`, and how it failed |
| --- | --- | --- |
| Its own clients make it sync as many batches as it forgot, so the owner's count shows nothing. | A packet with a vote for an owner has a *vote number* in its postmark. The owner's answer to an inquiry repeats the last, and a node that does not remember sending it ends its run. | `it_proves_no_old_value_though_its_own_clients_*`: a stale get |
| A message that fills a datagram had its postmark in another, which it could overtake. | It keeps the postmark, though that makes it too long for one datagram. The transport delivers it whole or not at all. | `it_counts_no_long_report_*`: a stale get |
| On a detour the postmark was a message of its own, which could be lost. Only fellows got one. | It follows the relayed message within the same bytes, where earlier releases don't look. | `an_owner_on_a_detour_gives_it_away`: the revert went unnoticed |

The model (`postmarks.rs`) now lets the member sync alone, and gives a stale get without vote numbers.

**Not chosen.** A stamp of the last batch. The reverted node's next postmark would replace the owner's evidence, as the owner can't tell which stamp descends from which. A vote number rises only once the node has heard from that owner.

**Cost.** One to five bytes on a packet with a vote, and a postmark on each relayed request or vote. A message within about 20 bytes of a datagram's length takes two. A postmark and a pulse each have a new optional field, which earlier releases skip.

**What has no fix.** In each case the node hears just what it would after a short freeze, when promise 9 has it serve:

- The snapshot and the restore lie within half a second, which is within the error of the ring's clocks.
- The request is from an earlier release, which sends no time.
- No node that counted a forgotten vote answers within 1 s.

Only a get that waits for one member more than a majority would catch those, and it would fail beside a dead member of three.
