# The rig's threads were not the gateway's trouble

## The problem

Among 20,000 real members, a gateway took 491 / 752 ms at 68,000 requests a second, with a quarter of its cores idle. A scale model on four cores blamed the rig.
Its emulated line runs at real-time priority on the gateway's cores, and in the model that took gets from about 170 ms to 1,000. The model also put the limit on the thread `ring`.

## The run

3,000 real members ran on 24 virtual machines, at `e3a77a0f`, built without link-time optimization. One gateway had eight cores, and its load came from another machine, by Redis. No key was hot for the ring.
The step `pin` of `bench/fleet` gave the gateway six cores and the line two, or both all eight, in turn. Each row is 10 s of 68,000 a second. All 15.2 million operations of the run were linearizable.

| cores | served | gets, p50 / p99 | cores idle; stolen by the host | hatches: ran + queued | lanes | ports | `ring` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shared | 68,000 | 337 / 707 | 1.8; 0.5 | 1.3 + 2.2 | 1.5 + 1.0 | 0.9 + 0.9 | 0.54 + 0.34 |
| Apart | 67,500 | 321 / 1,151 | 1.6; 1.3 | 1.3 + 2.4 | 1.4 + 0.9 | 0.8 + 0.8 | 0.50 + 0.33 |
| Shared | 63,400 | 641 / failed | 1.4; 2.0 | 1.2 + 2.4 | 1.3 + 1.0 | 0.8 + 1.0 | 0.46 + 0.41 |
| Apart | 61,800 | 641 / failed | 1.4; 2.0 | 1.1 + 2.5 | 1.3 + 1.0 | 0.8 + 0.9 | 0.44 + 0.39 |
| Shared | 59,100 | 805 / failed | 1.4; 2.0 | 1.1 + 2.2 | 1.3 + 1.1 | 0.8 + 1.0 | 0.45 + 0.39 |
| Apart | 58,800 | 805 / failed | 1.3; 2.3 | 1.1 + 2.5 | 1.2 + 1.0 | 0.8 + 1.0 | 0.42 + 0.41 |

At 20,000 a second the same gateway took 129 / 201.

## What it shows

- **Keeping the line off the gateway's cores gained nothing.** The rows follow the time that the host took, which rose as they went.
- **Threads queue beside idle cores all the same.** With all cores shared, each one was 17 to 23% idle, while the gateway's threads queued for over four cores' worth.
- **Part of that is how slowly a virtual core wakes.** I let idle cores poll for 5 ms before they halt (`guest_halt_poll_ns`), in turn with the default of none. Gets took 242 / 609 and 226 / 419 with it, and 419 / failed and 271 / 641 without. That is two runs each, and a setting of the machine, so no gain of the product's.
- **The rest is threads that are woken together, and wait for each other.** Even with polling, the hatches queued half as long again as they ran.

So the cure is fewer hand-offs between threads, and less work. The line stays on all cores.
