# Scenarios that fail CI by chance

## `internet-orderers-replaced`

Its busy key keeps the orderer's 10 Mbit/s line about three quarters full. In a bad run a restarted node takes the range back, its line floods, and it calls itself slow. So does each stand-in in turn: five of eight nodes, in one run.
That is the known issue of a flooded orderer. The scenario's cap then fails CI, by over 2% of requests or by a range that settles late.

It did so in two full runs of CI out of three, soon after the rules on hashes, saved notes and rosters had been added. So I compared builds, 8 to 18 rings at once, in release builds.

| build and load | runs | past the cap | failed requests in a run |
| --- | --- | --- | --- |
| Before those rules | 10 | 0 | 38 to 264 |
| With them | 10 | 0 | 42 to 144 |
| With them switched off | 6 | 0 | 59 to 494 |
| With them, beside heavy writes to the disk | 5 | 0 | 47 to 61 |
| The same, with no excuse for a member's slow disk | 5 | 0 | 59 to 388 |

No build was shown to be worse, and my guess at the excuse for slow disks was wrong. One of three other runs with those rules, on a crowded machine, was past the cap too.
The cap stays. The mend is a line that sheds writes before it floods: the orderer's gauge read three to five times its line.

## `internet-disk-altered`

Two Redis writes were refused when their orderer came back empty in 0.3 s, and its heir took 2.7 s. By reading, `Misgiving::rank` gives the emptied orderer a turn that it does not use, as 0.4.1 does. `internet-disk-wiped` risks the same.

A blank member now takes no turn. In a simulated ring with round trips of 80 ms, a put beside an emptied orderer took 789 to 834 ms in eight seeds, and now takes 521 to 567.

## `disk-old-beside-blank`

Once, on a crowded machine, the right disk was taken for old after the wrong one had run. That looks like the known issue of an old disk beside a laggard. It passed the next four runs.

## `clocks`

Its last newcomer was refused once, as its invitation had "expired". Two of seven clocks were ten years ahead, and the seed's was behind.
By reading, `weigh` in the transport's hello.rs goes by the first peers to answer, and refuses if all of those call the invitation expired. It should wait for most of those that it asked.

It now refuses only if two find it expired and none that answers within 2 s says otherwise.
