# Seven replicas by default

## The problem

Three replicas is the usual choice. A linearizable range is lost not when every copy dies but when a majority does
before the first is replaced, and Tidewell, the volunteer archive that Ringkeep is built for, loses 1,000 of its
20,000 nodes an hour.

## Numbers

These are estimates, for 20,000 nodes, independent crashes that never return, and T seconds from a crash until the
replacement votes. They count ranges a year that lose their majority:
`20,000 × R × λ × C(R−1, m−1) × (λT)^(m−1) × one year`, with λ = 0.05 an hour and m a majority of R.

| R | T = 10 s | T = 60 s | T = 300 s | stored on each node |
| --- | --- | --- | --- | --- |
| 3 | 7,300 | 44,000 | 220,000 | 150 MB |
| 5 | 5 | 180 | 4,600 | 250 MB |
| 7 | 0.003 | 0.7 | 87 | 350 MB |

## The choice

R = 3 would call an operator twenty times a day, and R = 5 every few months at best. R = 7 meets the target of 0.1 a
year only if T stays under about 30 s. That is shorter than a copy (50 s for the mean range at 8 Mbit/s, and ten times that
for the longest), which is why a replacement votes before it has the records.

A restarted member counts for less until it is seated again. At R = 3, one member gone and another restarted leaves no
quorum; at R = 7 there is slack for both.

The cost is 2.3 times the disk and copying of R = 3. Waits hardly change, since the fourth of seven replies comes about
when the second of three does.
