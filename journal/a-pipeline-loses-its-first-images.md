# An idle ring refuses a few of a pipeline's first images

- **Found by:** An independent test of the clients, run again after [its first two fixes](pipeline-of-images-is-refused.md).
- **How it shows:** Four nodes are 50 ms apart, on lines of 10 Mbit/s. Of 200 pipelined `SET`s of 30 KB, 1 to 16 got `-TRYAGAIN`, in 6 of 11 runs of b0075f4 on a crowded machine, ten of them with added logging. None ended unknown.
  In the three runs that noted which, all were among the first 40.
- **Cause:** In those three, each refusal came from `Forward::hold`, in crates/core/src/serve/write/forward.rs. A put that finds no room on the entry node's uplink is held only until a quarter
  of its time has passed. In every traced run that failed, owners had also put writes off, and those are sent again whole. By reading, a connection's first window of 256 KiB is too wide for such
  a line, and a write that has waited half a second no longer counts against it.
- **Fix:** None was tried. The bug is open.
- **Test:** `test_a_pipeline_of_images_is_slowed_and_not_refused`, in tests/test_known_issues.py, is expected to fail. It tries each node as the entry, and failed in six runs of six.
