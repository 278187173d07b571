# The status page kept old findings, and hid dead members

**Found by** an independent test of the page in Chromium, on local rings.

| how it showed | cause | fix |
| --- | --- | --- |
| The drawing's red dots stayed for good after a check that failed. | Only a check that succeeded replaced them. | A check clears them as it begins. |
| A check's result stayed red for a minute, beside a summary with no range short. | Only this node's own status outdated it. | A later summary does too. |
| A trace listed nodes that never had the key, and not its dead holders. | It listed the nodes that the ring calls for. | It adds the members that any of those names. |
| One state was "Waiting for more hosts" in the table, and "Changing replicas" in the trace. | Only the table asked whether a host is missing. | Both do. |

**Test.** `test_a_lost_member_is_named_in_a_trace_and_its_findings_go_when_they_are_old`.

**Left as they are.** `ringkeep locate` gives where the ring puts a key, and `check` names who is missing. "No other host answers" outlasts a peer's return by 7 s, which was not traced.
The page counts in kB and GB, as caps are typed, and the commands in KiB and GiB. Each says which.
