# Stopping a vandal

A gateway deleted 11,000 keys in 1.3 s. `ring` named it, `revoke node` shut it out, and 3 s later it was back with a new key: its
invitation still held, and nothing said which one that was.

## Who knows a gateway's invitation

| option | verdict |
| --- | --- |
| The walking node's own sessions | Enough on four nodes, where everyone has met the gateway. A walk through the archive's own gateway has met no other gateway. |
| The walk asks the writer for its credential | A vandal need not answer, and has often gone, or is behind a NAT. |
| Put the invitation in `Sender` | Eight more bytes in every relayed message, for a rare question. |
| **The owners that counted the writes add it to their status** | Chosen. They checked the credential before they took a write. The transport fills it in, so the core learns nothing of invitations. |

## One step, but not by default

Revoking a node's invitation unasked would stop a public invitation that thousands share. So `revoke node` lists who else came with it,
and asks. `--now` applies to the named node alone: for all of an invitation's nodes it would be a crash of as many.

## An ID that fits nothing

The ring keeps no list of invitations, so a mistyped ID looks like one that nobody has used yet, which is just the one to revoke after a
leak. `invite` therefore leaves an empty file for each ID beside the key. What neither that, a walk nor an earlier revocation knows needs `--unseen`.

## Root in a node's folder

`sudo ringkeep set-aside` left files that the node could not open. Handing them back afterwards would fail on a crash, and have root follow
links in a folder that another account controls. Root now becomes that account before it touches the folder.
