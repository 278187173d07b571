# What an odd node found

**Found by** the simulator, once one node could be wrong in [any row or message](../../docs/internals/simulator.md).

## Still open

One program's hearsay about the time is believed: a timeline's name, its breaks, and a time that two hosts are said to have agreed on.
