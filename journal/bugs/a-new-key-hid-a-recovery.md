# A new key hid a recovery from its old members

**Found by** an independent test of mandates, before any release had them.

**How it showed.** A range's members were cut off, the range was recovered, and the authority's key was replaced. A gateway that had heard it all then reached the old members.
For up to a second its gets gave old values (16 to 75), and its puts were acknowledged and lost (8 to 17).

**Cause.** The gateway could prove its word, so it sent a preface and no caveat. The old members lacked the new key, dropped the mandate as forged, and answered the rest of the packet.
The design took it that both ends judge a mandate alike, and so does its model, in which keys change everywhere at once.

**Fix.** Whatever a preface says that its receiver does not then know binds that packet, as a caveat does. The rule doesn't ask why the word was refused.
So it also covers a key that only the receiver knows to be retired, the mandates behind one that fails, and unsigned word that reaches a node past the switch. To pass keys on sooner would only have narrowed the gap.

I found one more gap by reading. For up to 250 ms after the switch, a node left unsigned word out of its prefaces, and had not yet made it a caveat. Both now change at one moment. No test shows that one.

**Test.** `a_mandate_that_old_members_cannot_check_still_keeps_its_senders_clients_from_them`, which fails without the rule `an-unchecked-preface-binds-its-packet`. The model is unchanged.

**Cost.** No new byte. Such requests go unanswered until both ends have the same keys. A false preface still stops only its own packet.

On real nodes, the first test's gateway now has all 125 of its gets refused, and no put acknowledged. That ran once.
