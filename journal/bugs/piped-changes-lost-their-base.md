# Piped changes lost their base

**Found by** an independent test of backups.

**How it showed.** Changes went through `xz`, with `--manifest` beside them. The next `export` replaced their base and exited 0, so they could never be restored.

**Cause.** The search for dependents went through a folder's files and loaded each one's manifest. A manifest whose file had another name was never read.

**Fix.** Manifests are searched too. One without its file counts if it says `piped`, which is new, or if the file has gained an extension, as packing and encrypting give it. An export that leaves no such manifest says that its base is unguarded.

**Not chosen.** Counting every lone manifest is simpler. But the guide frees a base by deleting its changes, and scripts that leave the manifests would have stopped.

**What is left.** Piped changes of 0.4.0 that are kept under a wholly different name are not found.

**Test.** `changes_that_were_piped_or_packed_keep_their_base`.
