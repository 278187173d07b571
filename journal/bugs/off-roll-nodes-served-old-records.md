# Older nodes that a roll left out served old records

**Found by** an independent test of [the dismissal](shut-out-nodes-served-old-records.md).

**How it showed.** Two members of 0.4.1 lost their line. The operator recovered their range, ran `require-version 0.5.1`, and revoked their invitation.
When the line came back, 40 of 40 gets through them gave old values, and they acknowledged five puts that the ring lacked.

**Cause.** A node that is put out was refused before its datagram was opened, so its release was never judged. It was only told to ask for the notices, and 0.4.1 can't read a roll. Its hello was refused too.

**Fix.** Such a datagram is now opened if its header shows an outdated release, and is answered with the dismissal. The answer is sealed in a session that is kept nowhere.
A place among the peers would have been less code, but relays and the check of credentials take it as a sign of trust.
Its hello is welcomed, with no probes, unless a notice names it or its invitation. It already has the ring's secret and would be given the notices anyway.

| other refusal before delivery | verdict |
| --- | --- |
| A retirement left its invitation out | The same path, and mended with it |
| It is known, and shut out | Dismissed too |
| Its signer is unknown here | This node asks for the notices, and then judges it. |
| Its address or session is in doubt | It is challenged, and its proof is judged. |
| A relay won't pass its datagram on | Those that it sends to the relay itself are answered. |
| A replay, a forgery, another ring, or a stream | No answer. A live member sends datagrams too. |

**Tests.** `an_older_run_that_is_off_its_roll_is_dismissed_too_and_gains_no_session`, and `so_is_an_outdated_member_that_is_off_its_roll_but_not_one_that_is_shut_out_by_name`.

**Cost.** One key agreement for each such datagram. With no session, a challenge of the dismissal goes unanswered, so only a node that sends from the address that it announces can stop such a caller.

With real nodes of 0.4.1, the first test now sees all 40 gets refused and no put acknowledged, after a closed roll and after a retirement. Each ran once.
