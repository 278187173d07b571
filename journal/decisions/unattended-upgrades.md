# Unattended upgrades

> Superseded in part by [Releases in stages](releases-in-stages.md).

The upgrade stopped at dpkg's prompt because `node.toml` was a conffile that every volunteer edits. Freezing the shipped text would spare the prompt only for those who began
with that very text, and `ucf` asks the same question. A package that no longer lists the file leaves it in place, so it is now written once by `postinst`.

A minimum version could be enforced by refusing old nodes' sessions. The ring would take that as a crash of them all at once, and could lose quorums. So old nodes close
themselves, which the ring already knows how to survive. The cost is that 0.2.0 can't be made to obey.

The repository is a flat folder made by `apt-ftparchive`, with no database to keep. It was tried in a fresh Debian 12 root with the real `apt` and `unattended-upgrade`, from a
package of 0.2.0 whose cap had been edited.

In a container, `--restart on-failure` does not start the node after a reboot, and `unless-stopped` restarts a node that has left, which then fails for ever. The node's exit also
kills the `leave` that waits for it. So there the node idles instead.
