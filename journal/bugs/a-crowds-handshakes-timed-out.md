# A crowd's TLS handshakes timed out together

- **Found by** [a measurement](../decisions/ten-thousand-http-requests.md#memory), and not traced then.
- **It showed** again with `h2load --h1 -c 10000 -n 100000` at a gateway on a busy machine: 88,530 to 92,600 requests were lost in each of three runs.
- **Cause:** A handshake had 10 s. Those that begin together share the processors at both ends, and so all end late.
- **Fix:** It has the 60 s that a first request has. A full port already closes such connections first. The same load then lost none, with handshakes of up to 48 s.
- **Test:** `a_handshake_may_take_as_long_as_a_crowds_do`, in `crates/api/tests/framings`.
