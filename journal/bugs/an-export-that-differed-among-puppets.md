# An export that differed among puppets

**Found by** the first timings of `bench/gateway.py import:2000000 resp:2000 export:2000000`, at `4cb000b3`. **It is not explained.**

In one run of three the script said "WRONG ANSWERS" after the export. It then said so both for a digest that differed and for a command that failed, and kept no files. The command had printed no error, and the run's length suggests that the digests were made.
The export's progress had reached 1,838,435 records at 92%, so no large part was missing. That run's import was the slowest, and the gateway's socket dropped 18,000 datagrams during it.

| tried | result |
| --- | --- |
| The same steps four more times on a crowded machine, and once more for a later timing | All equal |
| Six smaller runs, one with 11,000 drops | All equal |
| 3 million imported into 20,000 real nodes, and exported | Equal |
| Reading the serials of bundles and lanes, the flows' parity, the piles and the export's lanes | No fault found |

**One fault of the rig turned up.** The seed is a real node with an empty store, and it claimed a range when the gateway asked around. Four imports of eight into small rings with late members never ended, one of them stuck on its last 124 records. The seed now hears no request.
That is unlikely to be the cause: to answer wrongly the seed needs a quorum, which it has only within 24 places of the gateway.

The script now tells a failed command from a differing export, and names the keys. If they are neighbours by ID, suspect a range's route. If a value differs, suspect a flow, as a write's value has no sum on its way to the orderer.
