# An independent test of 0.5.0

A model that wrote none of the code listed the promises, recorded what clients sent and got while real nodes failed, and checked each record.
The campaign is under way, on a release build of 7c793066. No write has been lost so far. Four faults are found:

- A killed import that is run again leaves repeated keys on an earlier row, and names them as changed.
- `erase` does not name a gateway that has been away for two minutes.
- The feed gives out records that were altered in memory while they waited for a follower.
- A follower that is held up appends a value after `erase --archive` has ended.
