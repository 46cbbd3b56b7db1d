# A window was sealed without a line that is out of order, and named none

**Found by** a model tester of release 0.6.0, in a recorded run with faults.

**How it showed.** A line merged two venues, one a second behind. Its producer was paused just after a close. The version lacked 54 quotes and had other groups than the file, with no mark.

**Cause.** The sealer waited for the line until it had *passed* the version, which allows for its disorder. But it named the line only if it had not *reached* the version.

**Fix.** One rule: a running line that has not passed a version is named in it.

**Cost.** A line whose lag and disorder add up to over 1.5 s is now named as missing beside a timely one, also in versions that turn out to lack nothing.

**Test.** `ALineOutOfOrderIsNamedThoughItHasAQuoteBeyondTheClose` in `tests/unit/gateway/waits_test.cpp`.
