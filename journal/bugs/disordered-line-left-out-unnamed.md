# A window was sealed without a line that is out of order, and named none

**Found by** a model tester of release 0.6.0, in a recorded run with faults.

**How it showed.** A line merged two venues, one a second behind. Its producer was paused just after a close. The version lacked 54 quotes and had other groups than the file, with no mark.

**Cause.** The sealer waited for the line until it had *passed* the version, which allows for its disorder. But it named the line only if it had not *reached* the version.

**Fix.** One rule: a running line that has not passed a version is named in it.

The tester then found a second way in. A sole line passed whatever it had reached after 4 s of silence, even if it was its producer that stood still. That now takes 4 s of `idle`.
The script still failed, by a third. If the first quote after the pause was one of the slower venue's, it moved neither the line's time nor its lag, and was too late to count as a delay.
So the line seemed to flow as usual, and the clock cleared all that it had reached. A batch that is later than the line's usual delay now clears nothing.

A model that tested these fixes found two more. After a pause of 0.7 s, a batch of the faster venue was within the usual delay, and cleared the window. The log now records when a line's last batch came,
and one that follows a pause clears nothing. And a client that wakes may say `idle` before its caller has handed it the backlog. So after half a second of silence, `idle` counts only from 250 ms later.
Counting the whole 4 s anew would have delayed every quiet line by that after each hiccup.

Taking any 40 ms for a pause failed `LoseNoQuoteWhenQuotesAreFewAndJitterIsWide` by 8 ms, since a sparse line's usual gaps are longer. A pause is now 40 ms beyond two of those.
A shorter hold-up of a sparse line cannot be told from its usual flow.

**Cost.** One stored field. A producer that speaks the protocol itself, and never says `idle`, leaves its last window open until its next quote or its end. A line whose lag and disorder add up to over 1.5 s is now named as missing beside a timely one, also in versions that turn out to lack nothing.

**Tests.** `PausedProducer`, `ALineOutOfOrderIsNamedThoughItHasAQuoteBeyondTheClose` and `ASoleLineOutOfOrderLosesNothingByAPauseOfItsProducer` in `tests/unit/gateway/waits_test.cpp`.
