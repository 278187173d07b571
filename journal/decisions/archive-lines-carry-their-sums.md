# An archive's lines carry their own sums

**The problem.** [A flipped bit passed for a value](../bugs/a-flipped-bit-in-an-archive.md). Users read archives with `jq`, earlier releases share the folder, and `erase` rewrites lines in place. The options were weighed, and only the first was built.

| where the sum is | for | against |
| --- | --- | --- |
| **A last field of each line** | 17 bytes. Earlier releases pass over it. When 0.5.0 erases a line it drops the field, which leaves a sound line. | A program sees one more field. |
| White space, as an export's last mark has | Programs see nothing. | 32 bytes or more, and `erase` pads with white space. |
| A file beside each file of lines | It could cover old lines from now on. | Two files must change at once in `erase`, and an erasure by 0.5.0 would look like damage. |
| One sum for a reply or a file | Fewest bytes | One bit costs up to 2 MiB or 256 MiB of changes. |

CRC-32 was chosen over a cut hash, as it is sure to notice a flipped bit. A line with no sum is taken as it is, so the format's number stays 1. A bit that spoils the field's name leaves the rest of that line right.

**A damaged line is a missed state.** `revert` already has a rule for each gap in a key's revisions, and its writes are conditional. The line's key is not believed, so any key's change may be lost, and the exit code is 4.
Leaving every key that the line may be of would be to refuse the archive again. A blank line counts too, as it may have been the writer's.

**A lost line end** joins two lines. The reader looks in a damaged line for the start of one whose sum is right, so that neither `history` nor `erase` takes the second for part of the damage.

**A file with a damaged line gets no index,** as before. One would hide that line, even after it was mended.
