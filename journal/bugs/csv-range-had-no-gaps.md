# A range as CSV said nothing of its gaps

**Found by** a model, by reading.

**How it showed.** In `/v1/results?format=csv`, a deleted or skipped version looked like one without groups. The manual says that every answer for a range has its gaps.

**Cause.** They were read only for JSON.

**Fix.** The answer has a header `Gaps`. Rows for gaps would have broken the rule of one row for each member.

**Cost.** Up to two more queries of the log. A saved file still lacks them.

**Test.** `tests/e2e/test_csv_gaps.py`.
