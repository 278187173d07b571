# A ring on one LAN stopped when one node learned the router's new address

- **Found by:** An independent test of the operator's set-ups.
- **How it showed:** After a power cut, a gateway called one of three machines at the router's new address. That one alone took it, and every request was refused for minutes.
- **Cause:** The LAN was used only for a peer that announced this node's present address. Nor could the others learn the new one: no outsider reached them, and their housemates counted as witnesses to be had, though they see no public address.
- **Fix:** A peer that has been a housemate, or is heard from the LAN address in its record, keeps its LAN way whatever it announces. If it is heard from outside it is called there, and a silent one is tried both ways.
  A node that moves tells its housemates. One that hears no outsider takes that word, and any other asks for a second witness.
- **Test:** The last office of crates/net/tests/addresses.sh.
- **Cost:** Half of the datagrams for a housemate that has moved out go to the LAN, while it is silent.
