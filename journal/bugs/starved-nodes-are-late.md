# Starved nodes answer and repair late

- **Found by:** An independent check of clients' requests, on real processes.
- **How it shows:** With 0.2% of a core, a node answered up to 40 s late. Simulated nodes that run every 2 s still seat a dead member after 30 s.
- **Cause:** Deadlines are kept by a thread that gets no turn. Upkeep slows itself on purpose, so that it doesn't take the starved for dead.
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `known_issue_starved_nodes_replace_a_dead_member_late`, in crates/sim/tests/open_bugs/repairs.rs, marked as expected to fail. None shows the late answers, as the simulator excuses a node that is not running.
