# The switch dropped a gateway unwarned

**Found by** an independent test of the operator's tools.

**How it showed.** Every member was upgraded, and a website's gateway was not. `require-version` named it, and had shut it out 50 ms later. The guide said to stop the command at that line.

**Cause.** Only ranges held [the barrier](../decisions/the-switch-is-a-barrier.md) up, so that one forgotten gateway could not delay the ring's protections. With no older member there was no wait to stop.

**Fix.** An older gateway that has called in the last two minutes holds the first stage up, unless `--now` is given. A question would not do for scripts. A gateway that an earlier switch has shut out does not count.
Nodes of 0.5.0 can't tell a gateway of 0.5.0 from a later one, so one that only they have heard counts as older.

**Tests.** `upgrade-switch`, which now needs `--now` to get past its gateway, and `each_doubt_holds_the_switch_back`.

**Cost.** The command waits two minutes after an older gateway has been stopped for good.
