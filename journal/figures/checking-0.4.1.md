# Checking 0.4.1

| check | build | result |
| --- | --- | --- |
| The model's 105 scenarios, to their end | 96663eed | 104 were safe, in about 400 million states. [One was not](../bugs/a-rival-finished-a-forked-seal.md), and is safe at 7e82508d. |
| The 96 scripts that showed bugs of 0.4.0 | 0e4d474d | 93 held. A follower in a large ring fell behind on two shared cores, and held on six. Two can't pass as written. |
| A gateway in a paused virtual machine | 96663eed, 0e4d474d | No late put began. |
| New seeds from 47000000 | 0e4d474d | It was stopped near 5,000. None had a wrong answer. These failed, untraced: 47000373, 47001284, 47001789, 47002011, 47003185, and 47004905, where a join or a leave left a range with fewer copies. |
| Four recorded loads, checked independently: rough, across an internet, and through both upgrades | 0e4d474d | No wrong answer in 243,827 tries. The last three had 44 failed or late requests, untraced. |
| 198 older scripts | 96663eed | All held but known issues and those below |

| older script | why it failed | state |
| --- | --- | --- |
| Two of `ringkeep host` | Their unlabelled host is now one host with the labelled nodes of its machine. | They hold with `--host`. |
| The catalog's lost reply | It dropped the reply to a first put that is now void on purpose. | It holds when it drops the real one's. |
| A recovery from a damaged copy | In 2 runs of 14, `recover` named keys in doubt and exited 4, as it should. | Unchanged |
| Long puts, repair beside joins, a hung sector | They missed a time, or their set-up, on crowded cores. | Each held in a later run. |
| A slow card | Gets were slow, on crowded cores. | Not rerun |

A second reader agreed with the two adapted forms.

`crates/net/tests/nat.sh` again shows that a closed node gets no range in a ring that 0.3.0 founded. That step had been lost.
