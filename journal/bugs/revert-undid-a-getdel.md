# `revert` undid a `GETDEL`

**Found by** an independent test of the first fixes to `revert` (cd804251).

**How it showed.** An editor's `GETDEL` of a key that a vandal had deleted was undone by `revert`, with exit 0.

**Cause.** The port answered from its read, and sent no write.

**Fix.** It sends the delete.

**Cost.** `GETDEL` of a missing key takes a write.

**Test.** `test_revert_undoes_no_later_getdel`, which fails with 0.4.0.
