# Private addresses part no hosts

**Problem.** Release 0.4.1 told unlabelled nodes apart by their LAN addresses, so that an office served with no flags. One machine's guests, and a VPN's members, send the same bytes.
They passed for three hosts, and one power supply could take every acknowledged write. Four fixes had narrowed that, each found by an independent test of the last. They needed a mark in the record, a row on disk and a timer of ten minutes, and [the first case stayed](../bugs/guests-of-one-machine-stayed-apart.md).

**Rule.** A node with no label at a private address is one host with every other node. Public addresses part hosts, but not within one IPv6 /64, which is what a LAN has in place of a router's address.
`replica/outsiders.rs`, its row, and the rules that depended on how many sites a roster spans are gone.

| option | why not |
| --- | --- |
| Keep the rule, and warn | A warning saves no write. |
| All private addresses count as one address | Simpler, as it is an equivalence. But three guests, of which one has its private address, one the router's and one the router's next, are three hosts. |
| A private address parts nothing for a labelled node either | One labelled node at a private address would then stand for every unlabelled one near it, and ranges would shrink onto it. |
| The same rule for witnesses | An unlabelled gateway on a labelled LAN would have no witness of the time, and would miss pauses that it sees today. They keep the rule that asks for a sign of one host. |
| Begin at `require-version 0.5.0` | Both rules would stay in the code. |

**Cost.** An unlabelled office refuses writes once it is upgraded, until three of its machines have labels. It serves gets and keeps its copies meanwhile. From the third label on, the unlabelled ones lose their seats, so label first and upgrade afterwards.

**Beside 0.4.1.** An owner of that release parts two nodes by their LAN addresses unless either's record has field 7. An unlabelled node of this one always sets it beside a LAN address, so no guest that had been found out passes for a host again.

**A bug on the way.** A vague node gave way to two precise ones, but only one such node for each precise one that followed. Four at private addresses ahead of three labels would have left a range one host. All now give way at once.

**Puts that succeeded on "1 host".** A labelled newcomer behind an unlabelled office's router had no LAN address in its record, so `check` put every node on its host, while rosters still went by LAN addresses. With one rule for both, those puts are refused.

**Tests.** `crates/sim/tests/hosts.rs`, the exhaustive check in `placement/hosts_model.rs`, and the office in `crates/net/tests/addresses.sh`.

**What no record shows.** Guests with public addresses of their own, in different IPv6 LANs or in IPv4, look like separate homes. So do guests with wrong labels.
