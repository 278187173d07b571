# One client's short timeout failed other clients' gets

**Found by** two independent tests, of requests and of histories, on real processes. It came in with `Ringkeep-Timeout`.

**How it showed.** A gateway had a short queue. Beside gets of the same keys with a timeout of 100 ms, 100 of 100 plain gets were refused within 0.07 s.

**Cause.** A get in a standing line shared the answer of an earlier one of its key, whose deadline was no later. That answer could be a failure for want of time.

**Fix.** Gets share an answer only if they have about as much time: within a step of a fifth. So a hot key takes one place in the line for each timeout that is in use, such as HTTP's and Redis's.

The other way was to share only successes, and put a failed leader's followers back in line. By reading, they would then follow the next hasty get, and could starve. It also keeps each follower's whole request.

**Test.** `a_get_shares_the_answer_of_one_that_waits_but_never_of_one_that_has_begun`. It used to demand that a get with 4 s follow one with 3 s, which was the bug. The finders' cases now fail none of 100 and of 240.

**Cost.** Clients that all name different timeouts take up to about 50 places for one key, and not one.
