# The example edited another key

**Found by** an independent test of clients behind proxies.

**How it showed.** Behind a proxy that rewrites paths, examples/catalog.py read and wrote another key, and reported success.

**Cause.** Its checksum does not cover the path, and it sent no `Ringkeep-Key-Id`, as the commands do.

**Fix.** It sends one, and takes the refusal for no answer. It first knew that refusal by its words, and now by the code `other_key`. Nodes of 0.4.0 say `bad_request`, which it reports as an error.

**Test.** `test_the_example_edits_no_other_key_if_its_path_is_rewritten`.
