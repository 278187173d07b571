# `delete_many` deleted the key of a `Put`

**Found by** an independent test of the Python client, on real processes.

**How it showed.** A rename was given to `delete_many` as `[Delete(old), Put(new, value)]`. Both keys were gone.

**Cause.** The client called `Delete._item` on whatever it was given, and a `Put` has the same two fields.

**Fix.** One function makes every batch's items. It checks each one's type before anything is sent, so the other three calls raise `TypeError` too, where they raised `AttributeError`.

**Test.** `test_a_batch_with_an_item_of_another_kind_changes_nothing`.
