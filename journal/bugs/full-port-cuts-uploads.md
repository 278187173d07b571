# A full port closed uploads before idle connections

**Found by** an independent test of the clients, on real processes.

**How it showed.** With `--max-clients` connections open, an upload on a new connection that took over a second was closed when another client arrived, while idle connections stayed.

**Cause.** A connection counted as never served until its whole body had been read, and those are closed first. Bytes that moved did not count as use.

**Fix.** Once a request has shown its right, its connection is idle only since bytes last went either way. That spares a long reply too. Silent and tokenless ones still go first.

**Test.** `a_full_port_closes_an_idle_connection_before_an_upload`, in crates/api/tests/room.rs.
