# Invitations from an early key backup led into a second archive

**Found by** an independent test of access control.

**How it showed.** The operator backed the key up right after `init`, as advised, and later invited from that copy. The founder was restored
from its first day. Two newcomers joined through it, and founded a second archive, which answered 404 for saved records.

**Cause.** The backup copied the lineage while there was none, and never learned it. Only an invitation's lineage stops such a founder.

**Fix.** `invite` refuses a key folder that has no lineage, until it has learned it from the node at `--node`. It first hands that node a
signed notice that changes nothing, so that a node of another ring fails. It then saves the lineage.

**Considered and left.** Drawing the lineage at `init`: a restored founder's second archive would then have the same one, and mix with the first.

**What no fix can reach.** The invitations that a founder writes before its ring has three hosts have no lineage either. A founder that is restored
from that day, out of reach of the ring, and two newcomers with such an invitation, have the same bytes and hear the same messages as on the real first day,
when they must found the archive. Revoking that invitation can't help, as the restored founder has not heard of it. Its expiry does.

**Cost.** The first `invite` from such a copy needs a running node.

**Test.** `a_key_backup_of_the_first_day_invites_only_once_it_has_learned_the_lineage`, in crates/cli/tests/node/invitations.rs.
