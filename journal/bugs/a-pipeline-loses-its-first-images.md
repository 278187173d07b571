# An idle ring refuses a few of a pipeline's first images

- **Found by:** An independent test of the clients, run again after [its first two fixes](pipeline-of-images-is-refused.md).
- **How it shows:** Four nodes are 50 ms apart, on lines of 10 Mbit/s. Of 200 pipelined `SET`s of 30 KB, 1 to 16 got `-TRYAGAIN`, in 6 of 11 runs of b0075f4 on a crowded machine, ten of them with added logging. None ended unknown.
  In the three runs that noted which, all were among the first 40.
- **Cause:** In those three, each refusal came from `Forward::hold`, in crates/core/src/serve/write/forward.rs. A put that finds no room on the entry node's uplink is held only until a quarter
  of its time has passed. In every traced run that failed, owners had also put writes off, and those are sent again whole. By reading, a connection's first window of 256 KiB is too wide for such
  a line, and a write that has waited half a second no longer counts against it.
- **Fix:** All in the port. Each row adds to those above. A trial sends 60 values of 30 KB at a time, through each of four nodes in turn, until one is refused.

| change | pipelines served before a refusal | what the trace then showed |
| --- | --- | --- |
| None | 0 | |
| A long put that waited and was refused as overloaded goes again, by its first deadline | 1, 0 | 300 KB was taken in behind a window that then shrank, and slow writes that counted as stuck let more in. |
| Only 64 KiB is taken in past the window, and a stuck write narrows it | 1 | One write took 2.8 s while newer ones were served. By reading, its owner put it off for longer each time. |
| No write begins while a long one straggles, for up to 1.5 s | 6, over 14, 2 | The window reached 380 KB on a line that holds 60. The nodes took their lines of 1.25 MB/s for up to 11. |
| **Long values begin at 64 KiB, and a write has queued from 150 ms, not 300** | All 72, in three rings | A pipeline still takes 3.6 to 5.7 s. |

  I had guessed that the first row would do. The last may be enough alone, which was not tried. By calculation it costs a long, fast line two round trips at the start of each pipeline.
- **Test:** `test_a_pipeline_of_images_is_slowed_and_not_refused`, in tests/test_pipelines.py.
