# `delete --from FILE --prefix ""` deleted every key of the file

**Found by** an independent test of backups.

**Cause.** No prefix and an empty one were the same value, and the guard came after `--from` had returned.

**Fix.** The flag's parser refuses it, for every command.

**Cost.** A script that passes an empty `--prefix` to `import`, `export` or `diff` must leave it out.

**Test.** `an_empty_prefix_is_refused_by_every_command`.
