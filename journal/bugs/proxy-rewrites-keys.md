# Behind a proxy that tidies paths, the commands touched other keys

**Found by** an independent test of the clients. Behind nginx with a path after `proxy_pass`, `get /books/OL1M` exited 1 for a record that existed, and `put a//b` overwrote `a/b`.

**Cause.** The key travelled only in the path, which nginx decodes and tidies.

**Fix.** The commands also send the key's ID, in `Ringkeep-Key-Id`, and the node refuses a path that names another key. It costs a hash for each such request. A node of 0.2.0 doesn't check it.

**Test.** `a_proxy_that_tidies_paths_gets_no_other_key_touched` in `crates/cli/tests/client/late_writes.rs`.
