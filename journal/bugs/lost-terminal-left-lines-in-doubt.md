# A lost terminal left 10,000 lines in doubt

**Found by** an independent test of the operator's tools.

**How it showed.** The resumed import named and left lines that had never been sent.

**Cause.** SIGHUP killed the command.

**Fix.** It stops the command as Ctrl-C does, unless it is ignored, as under `nohup`. That is known only on Linux.

**Test.** `a_lost_terminal_leaves_no_line_in_doubt_and_does_not_stop_nohup`.
