# Half a line from a pipe deleted a key that nobody named

**Found by** an independent test of the commands, in 39 of 300 tries with `grep`. 0.2.0 has it too.

**How it showed.** Ctrl-C on `grep ... | ringkeep delete --from -` deleted `t/15`, where the list had `t/150`. A piped `import` stored "The Mill" for "The Mill on the Floss", and then refused to resume.

**Cause.** Programs write to pipes in blocks, so one that is stopped leaves half a line. Ctrl-C stops both programs, and the end of the input sometimes reached the command before it acted on its own signal.
A last line with no line end was taken as whole. For `delete` no race was needed: a writer that died alone, such as `ssh`, had the same effect, with exit 0.

**Fix.** `delete` calls such a line of a pipe bad, unless it is JSON, which shows its own end. Both commands wait 250 ms at a pipe's end, and look for an interrupt before they take what was read.
The finder's script then passed 300 of 300 for each command.

**The first fix spared `import`,** on the ground that the next import mends half a value. An independent test of it showed two ways in which that is false. `--if-absent` keeps the half value.
And with the key in the last column, `t/150` cut to `t/15` overwrites a record that the file never names. The line is now bad in both.

That still let half a value through, so the line is now [bad for every import](half-a-value-from-a-pipe.md).

**Cost.** A piped command takes 250 ms longer. `printf key | ringkeep delete --from -` now needs a line end, and so does a piped table.

**Tests.** `crates/cli/tests/client/pipes.rs`. Each of the others fails without its fix.
