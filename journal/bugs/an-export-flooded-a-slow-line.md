# An export over a slow line never ended

**Found by** an independent test of backups, at 1 Mbit/s.

**Cause.** Up to 32 pages shared the line, so each passed its timeout and was asked for again.

**Fix.** Listings begin with four pages at once, add more while pages are quick, and halve when one takes half the timeout or gets no answer. Below one page, the page shrinks.
The case now ends in 129 s, having carried 16 MB for 16 MB. The first test had so few records that the old code passed it too.

**Cost.** A fast line takes three round trips to reach its full pace.

**Test.** `an_export_over_a_slow_line_ends`.
