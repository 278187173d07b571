# A node blamed its own link for another's narrow router

- **Found by:** `crates/net/tests/addresses.sh`, in one run of CI on a crowded machine.
- **How it showed:** A public node with a sound link told its volunteer to raise the MTU, and asked every peer for short datagrams for ten minutes.
- **Cause:** Two narrow paths in a row were taken to mean that the narrow link is the node's own. Its log showed both within 21 ms, to two nodes behind one router. Usually a long datagram to someone else comes between them.
- **Fix:** The two must lead to different IP addresses.
- **Cost:** A node whose peers all share one address no longer reports its own narrow link. It still sends them short datagrams.
- **Test:** `two_nodes_behind_one_narrow_router_are_one_path`, in crates/net/src/session/width.rs. It fails without the fix.
