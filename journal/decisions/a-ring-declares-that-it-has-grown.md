# A ring declares that it has grown

> Its test for signing is superseded by [a count of whole copies](../bugs/growth-was-declared-too-soon.md).

A member's files were edited to hold a roster of one, and it was cut off with nodes that held nothing of its range. They could not refute it, so it grew onto them, and its higher epoch undid the true members' writes.
A wider test found that it also answered those nodes' gets, before it had grown.

## Options

| option | verdict |
| --- | --- |
| A fresh member asks its fellows before it gives way | It saves the true writes. Behind the cut, the made-up range would still answer, and take writes that are then lost. |
| A node that holds any full roster refuses a small one | True only if a lone node's range is never split before it has three seats. Each of its first two members would then need room for all of it. |
| Infer "never lone" from the signed counts of copies | A lone ring of 0.2.0 never signed its count, and looks the same once it is raised. |
| **The authority signs that no range has under three seats** | Taken. Rule 18 keeps that true for good. |

`init` signs it for three copies or more. `require-version` and `raise-replicas` sign it past the switch, if a walk of the ring finds every range served and none at risk, and otherwise say to run them again.
A node that has it refuses such rosters and reports, and orders nothing under one. The rule only drops messages, so it needed no new model.

## What failed

Making the node's own small roster blank left one ring of four a copy short: a blank member bids for nothing, so nobody refuted its epoch. Taking it for damage refused sound backups of a lone survivor.

## What is left

A ring that began as a lone node is open to the edit until its operator has run the raise again. Its nodes have no key with which to say that the last range has grown.
