# A cut made one machine's guests three hosts again

> Superseded by [Private addresses part no hosts](../decisions/private-addresses-part-no-hosts.md).

**Found by** an independent test of [the rule for LAN addresses](guests-of-one-machine-stayed-apart.md), on real processes. No release has it.

**How it showed.** Three guests and an outsider counted as two hosts. The guests' machine was cut off, unseated the outsider, acknowledged 100 puts and died with them.

**Cause.** Nothing remembered that the ring had had a second site.

**Fix.** A node that is seated beside an outsider says so in its record from then on, and its LAN address parts no hosts any more. Rosters keep the mark, so it outlasts restarts and passes to housemates. It is the profile's optional field 7.

**Cost.** An unlabelled office that has once had a member elsewhere stays one host after that has left, as in 0.4.0, until its nodes get `--host`.

**Test.** `guests_stay_one_host_when_their_outsider_is_gone_and_after_restarts`.
