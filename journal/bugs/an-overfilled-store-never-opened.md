# A store that had filled its disk never opened again

- **Found by** an independent test of copies, as the lasting part of [graves](graves-overfilled-a-full-ring.md) and [rewrites](rewrites-overfilled-a-full-ring.md) that overfilled a ring.
- **How it showed.** Folders of 0.4.0 had no byte free and no reserve, and 3 to 48 MB of dead rows. Every start failed.
- **Cause.** A merge wrote a table of 8 MiB before it freed anything. Each try to start took more of what was left, for a new journal.
- **Fix.** With too little room, a merge writes tables of a third of what is free, and punches holes under its inputs' floors once no reader has an earlier view.
  An opening and a flush merge first if they would not fit. The first room comes from voided rows, the zeros ahead of journals, and the tails of reused files.
- **Tests.** `crates/store/src/tests/room.rs`, which also cuts the power at each call.
- **Cost.** Tables may have holes, which no release reads. Such a start can take a merge of the whole store. It needs a file system with holes, and over a megabyte of dead rows.
