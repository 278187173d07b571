# Old members outlived a recovery

An independent test of the operator's tools recovered a range while its three nearly full members were cut off, and healed the cut. Two of them served the old records, and acknowledged puts, for the seven minutes that it watched. `check` said only that the range had not settled.

A new roster tells the ring successor and the nodes that it recruits, and full nodes are not recruited. The successor was the old owner. It retired, and then gave its fellows no answer, so they elected another.

A member that hears of a recovery now tells its fellows. In case that is lost, a recovery's fence answers every order of the old roster with `Recovered`, which takes the sender's vote.
`check` says that a range is split, and names the nodes that go by the old roster. No message is new.

The test is `word_of_a_recovery_reaches_old_members_that_return_after_their_owner`.
