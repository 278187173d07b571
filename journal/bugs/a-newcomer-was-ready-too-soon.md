# A newcomer was ready too soon, and a first setting landed ahead

Both showed in the first quiet run of CI with all of 0.5.0's first fixes together.

**Ready too soon.** `internet-disk-wiped`, `internet-disk-altered` and `internet-join-storm` had requests refused through nodes that had just joined.
My first guess was a shortage of processor time, and a first script that waited for `/readyz` saw nothing, as that reads a key. With `/readyz?local=true`, 16 newcomers of 16 refused requests for a round trip or more.
A joiner first runs as a gateway, to choose its ID. Its real run took over that run's clock and table, as one does after lost time, and so was ready at once. But it may now read only after a poll of its own.
The first run leaves no requests to take over, so it now hands nothing on. None of 16 then refused a request.
A run that follows lost time still says that it is ready a round trip before it reads.

**Set ahead.** Seed 6 of the twist `few-copies` had a sound node begin a new run. A fellow's wall clock was 16 s ahead, and its first question about the time was held up for 0.9 s.
A clock steps by the least that the answer allows, so this one was set 0.77 s ahead. Its packets then came from the newcomer's future, and the newcomer knew no fellow's clock that could clear it.
Widening the judge's excuse would have hidden that. A clock that has never been set has no time to stay near, so it now lands as one that was behind does: at most 150 ms past the answer.
If the answer was the delayed half, it lags, which a clock that began behind always could. That argument was not model-checked.
My first version also put a right clock back after a delayed answer. A second reader saw that, and so did `a_ruling_from_before_a_restart_*`, in which a sound node then began a new run.
Only a clock that is certainly ahead is now treated so. The reader found no late write from the lag, and did not exclude one.

**In the next run,** three tests failed that had passed before, and none is mended. In addresses.sh, a machine of an office took its router's new address and went back to the old one.
`test_a_fence_is_void_*` got `unavailable` after 9.7 s where it expects `overdue`. In `website-rough`, the gateway refused two requests under the burst that opens its lanes, which had been doubled.

**Not traced.** In the same run, `upgrade-no-trails` had one put of 58,803 requests refused at once, through an upgraded node, as a member of 0.4.1 shut down.
A stale route of dead members was my guess, but only one member of that key's roster had died.
