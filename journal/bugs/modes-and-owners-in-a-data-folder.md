# A data folder stayed open to all, and `sudo ringkeep invite` left root's files in it

**Found by** an independent test of access control.

**How it showed.** In a folder from `mkdir`, another account read records from the journal. And an invitation that root wrote into a
node's folder could not be read by the node's account.

**Cause.** Mode 0700 was set only on a folder that the node made itself. `invite` stays root, since `--out` may need that, and gave only one folder away.

**Fix.** A node sets the mode whenever it opens its folder, once it knows that the folder is its own. What `invite`, `authority backup` and
`authority add` write inside `--data` goes to that folder's owner.

**Cost.** A backup job that read the folder through its group must run as the node's account, or as root.

**Test.** `a_folder_from_mkdir_becomes_private_and_its_invitations_are_its_owners`, in crates/cli/tests/node/invitations.rs.
