# The fence recipe was too long

**Found by** two independent tests that followed `docs/api.md`. A put that was allowed 6 s landed after 8.5 s, and undid a later one.

**Cause.** A rewording turned "add 11/13 of that to the reading" into "× 24/13". The node and the commands were right.

**Fix.** The page gives 11/13, says that this shortens the fence, and tells those who followed it.

**Test.** `a_fence_by_the_documented_recipe_has_ended_once_its_time_has_passed` reads the factor from the page.
