# Abandoned parcels filled a node

**Found by** a story of the simulator, `long_puts_to_a_survivors_dead_range_hold_up_no_long_put_to_its_sound_one`, when a change of the protocol reshuffled it. It failed on 2 of 16 reshuffles before that change too.

**How it showed.** Long puts went to a range with two of three members dead. The survivor also ordered a sound range, and long puts to that ended unknown after 10 s.

**Cause.** The trace has every piece of the sound puts arrive, and their orderer answer no cover for 9.7 s. Its room for parcels was full. Values for the dead range had reached it only in part. It asked their senders for the rest, and few pieces came.
Only whole parcels made room, so the rest stayed for their 12 s.

**Fix.** A part of a value makes room too, once no piece has come for it in 1 s. If its letter is sent again, so are the questions for its pieces.

**Wrong at first.** Only parts that no letter waited for made room. The story still failed, since the letters did come.

**Tests.** That story, and `an_unfinished_parcel_makes_room_unless_its_pieces_are_coming`.

**Cost.** A full node on a slow line may have to fetch some pieces twice.
