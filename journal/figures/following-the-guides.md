# Following the guides

A model that had written none of Ringkeep followed the three guides from the docs alone, at `f54bfa9` and `1b78e23`. It used a ring of 16 in network
namespaces with nine links cut, Chromium at 360 and 1,200 pixels, and a Debian 12 `chroot` in which `unattended-upgrade` took 0.2.0 to a
later package from a signed repository. No systemd and no container engine ran, so the unit's sandbox and the restart after an upgrade were not tried.

## Under a running systemd

Its author then ran the volunteer's guide in a Debian 12 that booted under QEMU, beside four other nodes. The package of 0.2.0 was installed, and that of `7209048` over it with no terminal.
The service moved to the new binary by itself, and kept its cap. Inside the unit's sandbox, root could write and `nobody` could not, a stop of 4 s was no restart, and the data moved under `/home`.
A Podman container read its invitation. Both came back after a reboot, and both left. All 501 records were there after a second reboot, with the container idle.

The first try seemed to show an upgrade that did not restart the node. That was the image's own `policy-rc.d`, left by an unfinished `debootstrap`.
One who leaves and skips the guide's `systemctl disable` gets a unit that fails every 10 s after the next boot, since the node refuses its old folder. [That was mended later](../bugs/the-unit-failed-after-a-leave.md).

## "Sending copies: 4.8 of 2 Mbit/s"

With two members killed, the page showed 2.3 to 4.8 against a cap of 2 for about 15 s. The first guess was that the cap leaked. In fact the counter
took each chunk's records before they were deflated, and the cap took the chunk after. The values were hex, which halves. A catalog's JSON shrinks
too, so most real copies would have read so.

| option | verdict |
| --- | --- |
| A second counter, for the page | One more metric and status field, and the old one would still not be the traffic that its help text names. |
| **Count the chunk as it is sent** | Chosen. What is received still counts unpacked, since tests and tools compare it with the records held. |

A chunk is counted at once and leaves over time, so one second's difference also swings. The page now takes ten.

The first test, of the count against the cap in the simulator's slow ring, passed without the mend: its chunks are too short to deflate. The one that was
kept uses keys of 1,000 bytes that deflate well, and fails without it.

## Counting repeated keys in bounded memory

`import` dealt keys into 256 piles on disk and sorted each in memory. By calculation, 2 billion keys of 20 bytes make a pile of 300 MB, plus 250 MB to sort
it. One key on every line put the whole input in one pile.

| option | verdict |
| --- | --- |
| More piles | Moves the limit, costs a buffer each, and does nothing for one busy key. |
| Sorted runs and a merge | Needs a buffer for each run, or several passes. |
| **Read a pile twice, through a map of 32 MiB** | Chosen. The first pass finds each key's last line, and the second, only if a key repeats, what that replaced. Keys that don't fit are dealt again by another hash. |

A single backward pass would not do, since stretches of a file are read side by side and lines arrive out of order. The list of a pile's spills also grew
with the input, so each spill now points to the one before it.

## The guides

- `recover --intact` was given without the `--data` that it needs, and `./founder` was never explained.
- The restore loop's `catalog*.jsonl.gz` matched both the whole backup and its parts, for a reader who had made both. It mixed two states.
- "Ask for a new invitation" was the answer to every refusal, though a seed of another ring refuses too.
