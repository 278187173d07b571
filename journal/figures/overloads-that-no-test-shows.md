# HTTP past its limit, and a region's return

- **Found by:** Measurements on real processes: [HTTP](cost-of-a-request.md) and [the return](figures-under-pressure.md).
- **How it shows:** Offered 141,000 requests a second, a ring answered 38,000 to 70,000 over HTTP. After a region's return, 2.8% of requests failed or were slow for 45 s.
- **Cause:** Not traced. Both showed on machines that were short of processor time. [The return has since been traced](../bugs/spare-reads-kept-hosts-overloaded.md).
- **Fix:** There was no time to try one. The bug is open.
- **Test:** `test_http_serves_as_much_*`, in tests/test_known_issues.py, is expected to fail. A ring on one crowded core served about 4,500 puts a second at its limit, and under 2,000 of 100,000.
  The return has none. With 100 simulated nodes on 8 cores, a return cost 0.45%, which meets the target.
  With 160 to 400 it cost more, but those rings may have been overloaded without it, and each run took over 20 s of processor time.
