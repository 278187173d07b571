# An export that differed among puppets

**Found by** `bench/gateway.py import:2000000 resp:2000 export:2000000`, at `4cb000b3`. **It was the rig's fault,** as shown in small rings, and inferred for that first run.

In one run of seven the export did not equal the import's file. The script kept no files. That run's import was slow, and the gateway's socket dropped 18,000 datagrams during it.
Rings of 64 and 100 members with `--lateness-ms` 40 to 400 then showed it once in about thirty runs: 531 of 20,000 records were missing, none was wrong, and the 20 that were named were neighbours by ID.

**The cause.** The overlay's messages go to real nodes, which have the played members' names, rosters of their own and empty stores. The seed also passed on what the gateway relayed through it after a timeout.
Such a node then listed a range as empty. With their replies logged, four runs of 54 differed, and those were the only four in which one of them had sent the gateway a page.
They now hear and say only what the overlay and the clock need.

**Against a fault of the product.** 3 million records that were imported into 20,000 real nodes were exported exactly, and so were those of `internet-import`. Reading the serials, the flows' parity and the piles found nothing.

**A wrong guess.** Most of those small imports never ended, and the seed was blamed for that too. The rig had no route for the span past its last member. With one, 26 runs of 26 ended.

The script now names the keys that differ.
