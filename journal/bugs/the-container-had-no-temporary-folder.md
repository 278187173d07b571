# The container had no temporary folder

**Found by** reading.

**How it showed.** With `TMPDIR` set to a missing folder, as in the image, an import of a compressed pipe exits 2. `revert` keeps its plan there too.

**Cause.** The image is built from scratch, and had only `/data`.

**Fix.** It has `/tmp` and `/var/tmp`, with mode 1777. `TMPDIR=/data` would have let a command fill the node's volume.

**Test.** tests/test_container.py runs the recipe's commands that make folders. The image itself was not built, for want of an engine.
