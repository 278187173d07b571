# A lost grave passed for no change

**Found by** the simulator: seed 23 of the twist `doubts`, once other changes had reshuffled it.

**How it showed.** A member's disk was torn, and salvage missed a key's grave. After a recovery that could lose writes, the key was rightly absent. A put with `if_absent_since` a tick from before that deletion then took effect.

**Cause.** A key with no grave counts as changed up to the horizon, since a grave may have been purged. A recovery loses graves too, and left the horizon at zero.

**Fix.** Such a key also counts as changed up to the time of its range's latest recovery, which the roster's epoch already gives. An intact recovery is undated, and loses nothing.

| option | why not |
| --- | --- |
| The judge forgets the ticks of such keys, as it does for those that a recovery may lose | The condition says that the key is *known* to have been missing, and here nothing shows it. |
| A recovery raises the horizon | An absence replaces whatever is under the horizon, every surviving grave would be purged, and tagged writes of absent keys would be refused. |
| Any tick from before a recovery is refused, grave or none, as for `if_unwritten_since` | `revert` could then bring back no key that was deleted before a recovery. |

**What stays**, by reading. If a recovery keeps an older grave and loses a later put and deletion, the key passes for absent since the older. So it may if ticks had run ahead of the operator's clock. Both are writes that a recovery may lose.

**Tests.** `a_key_with_no_grave_is_not_known_to_have_been_absent_before_a_recovery`, and `recoveries_that_set_doubts_aside_keep_every_promise`.

**Cost.** For keys with no grave, a condition from before the recovery is refused, also in a span that has since merged with the recovered one. If the operator's clock was ahead, so is one from up to a minute after it. No format changes.
