# `revert` could not put back an edit that was replaced at once

**Found by** a reading of the stated limits, and shown by an independent test of the operator's tools: about 70 of 100 edits that stood for 50 ms were in no archive.

**Cause.** Nothing kept a replaced value until the next poll.

**Fix, cost and tests.** [The orderer now does](../decisions/replaced-values-go-beside-the-changes.md).
