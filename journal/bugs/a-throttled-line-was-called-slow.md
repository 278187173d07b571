# A throttled line was called slow

**Found by** running `crates/net/tests/lines.sh` in a loop, to look for chance failures of CI. It failed once in 72 runs.

**How it showed.** A node whose UDP was throttled told its volunteer that its line was slow, and to pause other uploads.

**Cause.** One upload over TCP tells the two apart, and it always went to the nearest peer. If that peer's own TCP port was closed, or its line lost packets, the upload failed.
That this was the cause of the one failure is inferred: the script has one peer of each kind, and the log doesn't say which was asked. Closing two peers' ports shows the same message.

**Fix.** The upload goes to the peer that lost the fewest probes, of those that take a connection. It is still one upload, as several would fill a line that really is slow.

**The first try** went by loss alone, and so chose a peer behind a long queue, which loses nothing. The script then failed once in 30 runs on a crowded machine. Traces of 28 more showed three pairs of tests that disagreed, each with that peer among those asked. Such peers now come last.

**Test.** The last ring of `lines.sh`, in which two of a throttled node's three peers take no TCP from it.
