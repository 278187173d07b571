# A test raced the pause that it had asked for

**Found by** a run of CI on a busy machine.

**How it showed.** In `test_the_node_answers_before_a_default_client_gives_up`, a `SET` was acknowledged though two of three nodes had just been sent SIGSTOP.
That looked like a write acknowledged by one disk.

**Cause.** SIGSTOP stops a process only once one of its threads has run. Until then the others go on serving. With two cores kept busy, 23 of 120
writes that followed the signal at once were acknowledged. When each waited until every thread had stopped, none of 120 was.

**Fix.** The test's `paused` waits for that. Its assertions are as they were, and the product is unchanged.
