# An old entry node drops keys

> Superseded by [The core mixes only with 0.4.1, and writes only with trails](../decisions/mixing-only-with-0.4.1.md).

**Open. Found by** reading, and then shown on real processes. After `require-version 0.4.0`, a keyed put was sent again through a gateway of 0.3.0, and undid a later edit.

**Cause.** That release ignores the header. What reaches the owner is the same as a new put with no key.

**Why it stays.** Owners could only refuse every write of such a node. That breaks the documented promise that earlier nodes serve their clients after the switch. It also needs a sure sign of a sender's release, and
`Submit` has none that tells 0.3.0 from 0.4.0. No fix was built. The commands and the example are safe, as they send a later try only to a node that says that it honours keys.
