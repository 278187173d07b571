# Two scripted tests raced

**Found by** CI on an overloaded machine.

| test | how it showed | cause | fix |
| --- | --- | --- | --- |
| `test_an_archive_and_an_index_*` | A revision did not rise. | The archive had three lines twice, byte for byte, as promise 12 allows. The test forbade that. | It allows an identical repeat, as the fault suite does. |
| `test_a_confined_token_can_be_changed_*` | The browser's connection was refused. | It did not wait for the gateway's port. | It waits. |

In that run `test_a_pipeline_of_images_*` had one write refused, and five scenarios across an internet failed together. Those were not traced. The five passed on the same build at a higher priority.

Four of them failed together in the next run too, where one node counted 20 s of 83 as starved. Side by side on that busy machine, d35f627d failed one of the four and 364b4e64 three, so a regression is not ruled out. At a higher priority, each build passed six runs of six.
The scenarios are unchanged, but no longer begin together. `handoff-kill-sender` had one write refused in that run, and `website-stops` lost one get as its gateway woke. Neither was traced.
