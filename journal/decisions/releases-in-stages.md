# Releases in stages

## The problem

A trial as an operator published a package whose binary only crashes. `publish-apt.sh` took it, and by the manual every subscriber would have had it within two days.
apt also takes the newest release, though a node works only with the release before its own.

## Options

| option | verdict |
| --- | --- |
| apt's own `Phased-Update-Percentage` | Debian 12's `unattended-upgrades` has no code for phasing. Read, not run. |
| Three suites, one chosen when the source package is installed | The same machines would go first every time, and a cloned image would keep its original's suite. It does nothing for machines that are two releases behind. Not built. |
| `Breaks` on releases that are too old | A package can't break itself, and `Pre-Depends` on itself would forbid a first install. Not built. |
| A suite for each installed version | A hand-built version would get 404 from `apt update`. Not built. |
| One index in which each release has a share, and a hook that pins one version | Built. One rule gives both the stages and the single step. If the hook fails, the standing pin of -1 installs nothing. |

Machines that subscribed earlier have no hook, and would take whatever their index lists. So that index now lists only the source package, which moves them to `staged/`.

## What promotion can see

The first idea was to count lost nodes by version. But a release that crashes at its start never tells the ring its version: its victims are lost under the old one,
and only for an hour. One percent of 20,000 is 200 nodes, beside 1,000 an hour of ordinary churn. So the main test is a shortfall of nodes that run the release, against the share that was offered it.
Three standard deviations of 200 are 42, so a release that kills under a fifth of its machines can pass the first stage. At the second, the allowance is a tenth.
Lost nodes now carry their version too, which shows a release that crashes later.

The ring doesn't know which nodes subscribe. The default assumes that all do, which errs toward refusing.

## Checks

tests/test_releases.py runs the real apt, dpkg and `unattended-upgrade` in an overlay of the machine's root, with 200 machine IDs and a real ring.
The figures of a ring of 20,000 are a real ring's report with its counts replaced. The packages in those tests hold no binary.

Two things failed on the way. apt warns of a "conflicting distribution" unless a flat index in a subfolder names its suite. And removing the source package without purging it
left its sources behind but not their key, so every `apt update` failed from then on. The key is now a conffile too.
