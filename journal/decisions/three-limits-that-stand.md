# Three limits that stand

Three known issues were said to be impossible to fix. A model that had not written those arguments tried to refute them. All three are now [limits](../../docs/promises.md#limits).

## A Redis client's resend

The argument: a resend and a second client send the same bytes.

| attempt | why it fails |
| --- | --- |
| Answer `OK` to a `SET NX` whose value is already there | Two clients that send `SET lock 1 NX` would both hold the lock. |
| Match by address, or by `CLIENT SETNAME` | A pool's connections share both, and a resend comes from a new port. |
| Suspect only a command whose first reply TCP never acknowledged | A crash takes that knowledge along, and a proxy acknowledges what it then loses. |
| Refuse a write that is a connection's first command | Every short script's is. |
| Have owners remember writes | They need a name for the request, and a stock client sends none. |

## A held write with no fence

The argument: it looks like a new one.

| attempt | why it fails |
| --- | --- |
| Refuse it if its connection has closed | A proxy's stays open, and a script may close after a write that it means. |
| Date it by TCP's timestamps, or the connection's age | A proxy opens a new connection when it lets go. |
| Go by `Date` or `X-Request-Start` | Few send them. That is a fence, on a wall clock. |
| Redirect it to a fenced URL, which only a waiting client follows | Sound, but it makes fences compulsory: plain `curl` would exit 0 with nothing written. The Redis protocol has no such step outside a cluster. |

## `GETDEL`

The argument: a node can't know that its last reply arrived. That covers a broken connection, but not `-UNKNOWN`, where the connection lives and the node has read a value.

| attempt | why it fails |
| --- | --- |
| Reply first, and delete once TCP has acknowledged that | Two clients get one value. |
| Return the value in place of `-UNKNOWN` | The same, if the delete did not land. |
| Put the value back | That needs the quorum that was missing, and a deleted key would return. |
| Ask until the outcome is known | It makes the case rarer. A node that is cut off must still answer by its deadline. |
| Quote the value in the error | Tried with a mock and phpredis 5.3.7: after an error of 8,000 bytes, one call failed and each later `GET` returned the answer to the one before. Short values would pass, but into logs, and no stock client would return them. A program that can parse that can use `GET` and `DELIFEQ`. |

So the second half stands on another ground: a command has one reply, and giving the value says that this client took it.
