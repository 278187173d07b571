# A profile-guided build for packages

## The problem

A volunteer's node handles a datagram every 20 ms, each with cold caches. A profile of 150 nodes put 57% of the samples in our own code, and under 2% in any
one function. There is no hot spot to mend, but laying the code out by use touches fewer cache lines and pages.

## What it gains by itself

`packaging/build.sh amd64` with and without `TRAIN=no`, on one commit, with addresses randomized. One 8-core virtual machine, three runs.

| | plain | guided |
| --- | --- | --- |
| `bench wan --nodes 75 --keys 10000 --seconds 30`, both rings side by side: the mean node's CPU, % of a core | 1.10; 1.02; 1.26 | 0.90; 0.86; 1.07 |
| `bench throughput --fixed` at 30,000 a second over the Redis port: µs a request | 93; 103; 101 | 95; 98; 100 |
| The same at 10,000 over HTTP | 256; 297; 274 | 271; 277; 269 |

So a quiet node gains 16 to 18%. A busy one gains nothing that shows: its caches are warm, and at those rates it spends its time in the kernel. The first row's workload is of the
kind that trains the build, with other keys and another ring. The highest rates were not compared.

## Choices

- **Train at each build**, and commit no profile. It would be megabytes, and stale after any commit. The build takes about three times as long.
- **Only this machine's architecture.** A profile names functions by symbols that differ between targets, and training under an emulator would miss its deadlines.
- **The quiet ring counts twenty times.** Unweighted, the throughput runs make most of the counts, and the path that 20,000 volunteers run would pass for cold. I did not try other weights.

## What failed

- The load tool kills its nodes, so they write no profile at exit. Counters that live in the file (`%c`) survive, but `llvm-profdata` called every such file truncated.
  The profiles of values are only ever written at exit, so they are turned off.
- With thin link-time optimization and a profile, rustc 1.95 crashed in LLVM's code emitter. The `dist` profile, which packages use, builds.

## The emulator stays in the package

It is 560 lines that no volunteer uses, so we meant to leave it out. But the profile's heaviest part is trained on the emulated internet, by the very binary that is packaged.
A profile names functions by their shape, so one that was trained with the emulator would not fit a datagram's path that was built without it. `RINGKEEP_EMULATE` is also a released name,
and runs on many machines use the static binary. Unset, it costs a datagram one branch each way.
