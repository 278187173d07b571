# A hot range settles late

`hot-key` sends 20,000 requests a second to one key, 200 of them writes, on lines of 10 Mbit/s, and kills a member. It was a known issue only for a few failed requests.
In one run its range then stayed `moving` until 42 s after the kill, against promise 8. Three members in turn had logged that they answer much later than their fellows. No answer was wrong.

Nine runs of each build, three at a time on ten cores, one build after the other:

| | 8eb7120 | 8ce5958 |
| --- | --- | --- |
| Runs that broke promise 9 | 1 | 5 |
| Runs that broke promise 8 | 0 | 1 |
| Failed requests in the median run, excused ones too | 70 | 2,308 |

So it is a regression, from somewhere between those commits. It has not been traced or bisected. The first guess is the trails: a busy record carries about 500 bytes of notes to each member,
which may fill the owner's line and start the handovers. `internet-orderers-replaced` and `internet-retries-narrow` look alike.

The scenario's limits and load are unchanged, and it still reports the failure. Its expected failure now covers a late settling too. Remove `settling_late` with the mend.
