# Tokens that are confined to prefixes

A bot that adds covers needed a token that could also delete every book, or make the node leave.

| question | options | choice |
| --- | --- | --- |
| A listing that is wider than the token | Show only its keys; refuse | Refuse. A narrowed `export` would pass for a whole backup, and the next `export --since` would record every unseen key as deleted. |
| Other routes | Name those that are shut; name those that are open | The open ones, so that a new route is shut until it judges prefixes. The test walks all of `/openapi.json`. |
| How a command learns its ring, which it read from the status | A cut-down status; a route of its own | `/v1/token`. A status with invented blanks would mislead `ringkeep status`. |
| `prefix=cover/*`, `prefix="cover/"`, `prefix=a/,b/` | Take them literally; refuse | Refuse, and say how to escape. Taken literally, each locks the bot out with no hint. |

An error names the line and never a word of it, as a stray space may have split the secret.
