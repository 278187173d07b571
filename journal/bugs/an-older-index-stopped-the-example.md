# An older index stopped the example

**Found by** an independent test of the guides.

**How it showed.** With an ISBN entry that 0.3.0's example had made, lookups and edits got 400.

**Cause.** Such an entry is text, and the example had moved on to sets.

**Fix.** Where the entry is text, it is read and extended as text.

**Not chosen.** Converting it to a set would stop a site that still runs the older example beside this one.

**Test.** `test_the_example_keeps_up_an_index_entry_that_is_text`.
