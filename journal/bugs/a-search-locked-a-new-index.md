# A search locked the example's new index

CI found it. `examples/search.py find` ended with "database is locked", as `follow` was starting on a new index.

Both commands set the index up, and so both wrote to it. SQLite refuses one of two such writers at once, where waiting would deadlock. Now only `follow` writes, and `find` finds nothing in an index that has no tables yet.

`test_a_search_of_the_example_index_takes_no_lock_that_its_follower_needs` fails without that. The race itself did not repeat in 16 runs.
