# A window was sealed without a line that is out of order, and named none

**Found by** a model tester of release 0.6.0, in a recorded run with faults.

**How it showed.** A line merged two venues, one a second behind. Its producer was paused just after a close. The version lacked 54 quotes and had other groups than the file, with no mark.

**Cause.** The sealer waited for the line until it had *passed* the version, which allows for its disorder. But it named the line only if it had not *reached* the version.

**Fix.** One rule: a running line that has not passed a version is named in it.

The tester then found a second way in. A sole line passed whatever it had reached after 4 s of silence, even if it was its producer that stood still. That now takes 4 s of `idle`.
The script still failed, by a third. If the first quote after the pause was one of the slower venue's, it moved neither the line's time nor its lag, and was too late to count as a delay.
So the line seemed to flow as usual, and the clock cleared all that it had reached. A batch that is later than the line's usual delay now clears nothing.

**Cost.** A producer that speaks the protocol itself, and never says `idle`, leaves its last window open until its next quote or its end. A line whose lag and disorder add up to over 1.5 s is now named as missing beside a timely one, also in versions that turn out to lack nothing.

**Tests.** `ALineOutOfOrderIsNamedThoughItHasAQuoteBeyondTheClose` and `ASoleLineOutOfOrderLosesNothingByAPauseOfItsProducer` in `tests/unit/gateway/waits_test.cpp`.
