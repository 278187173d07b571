# Four faults of the status page

**Found by** an independent test in Chromium, on 0.4.0. The tests are in tests/test_status_page.py.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a confined token, a healthy node read "Not serving", with no way out. | Only 401 brought the form back. | So does 403, with its reason. | `a_confined_token_can_be_changed` |
| With two nodes left of three copies, the banner warned, and `status` and the summary did not. | Only the page's script had the rule. | Too few hosts to replace a copy is one of the node's problems. | `a_ring_with_no_copy_to_spare` |
| When the node stopped, a trace said "Failed to fetch", and a check stayed "1 s ago". | Ages moved only with a new status. | They move without one, and the failure gives a next step. | The same |
| An open trace showed as clients' gets. | It read its key at every refresh. | It reads again only when a replica's digest or phase has changed. | `a_trace_reads_no_value` |
