# An open page kept a lost log's events and charts

**Found by.** A model that tested the screen.

**How it showed.** After a restore with all nodes restarted, they stayed on show under LIVE.

**Cause.** Only a publisher that ran through the restore sends `rewound`. The page also kept the open group's chart and
related names after one.

**Fix.** The page treats a change of `log` in the stream's settings as a rewind, and drops every answer that it has
read.

**Test.** `tests/browser/test_true_states.py`.
