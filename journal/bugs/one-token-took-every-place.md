# One token could take every follower's place, or the table of write IDs

- **Found by** reading the code.
- **It showed,** in the tests below, as 503 for any other follower, and as a refusal of other tokens' fenced writes, which is a 504.
- **Cause:** Both went to whoever came first, confined tokens too.
- **Fix:** In a full feed, a newcomer takes the newest place of the token that has most, if that has two more than its own. Each token has its own write IDs and rooms for far fences. A full table forgets an ID whose fence has passed, or else one of the token that has most.
- **Not chosen:** a fixed share for each token, which would shrink what a site with one token has.
- **Tests:** `a_client_that_has_every_followers_place_gives_one_up_to_another` in `crates/sim/tests/long_shots/feed.rs`, and `a_token_that_fills_the_table_keeps_no_other_out_and_lets_no_copy_in` in `crates/api/src/http/write_ids.rs`.
- **Cost:** a follower that is turned out gets 503, and goes on from its cursor as at another node. Two copies of a write count as one only if they show the same token.
