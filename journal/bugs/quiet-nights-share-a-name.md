# Two quiet nights broke a chain, or put changes on the wrong base

**Found by** an independent test of backups. With a folder for each night, a second quiet night was taken for its own base. With a folder for each week, a later quiet file was taken for the base, and `verify` and `diff --undo` passed on the wrong records.

**Cause.** A base was known by its SHA-256, which all quiet nights share, and a namesake beside the later file came first.

**Fix.** A manifest names its base by a hash of that file and all that it builds on. It is made of contents alone, so copies of a chain stay interchangeable, and it can be worked out for older chains.
Older manifests have no such name. For them, a file is never its own base, nor is one that was begun later, and of two that fit, the one where the base was made wins unless the other is its copy.
If that one is gone, nothing tells a quiet namesake from the file itself, moved. The chain is then refused, until the file is put back or `--ignore-manifest` vouches for it.

The random test passed on the old code at first, with three names in four folders. With two names in eight it fails there.

**Cost.** One more field in the manifest, which 0.2.0 ignores.

**Test.** `crates/cli/tests/client/chains.rs`.
