# A line whose last quote was held up was missing for the whole lull

**Found by.** A model that tested the core.

**How it showed.** Its last batch came 2.5 s late. Every result then named it as missing, and never as silent.

**Cause.** That batch set the line's lag, which only a further quote could lower.

**Fix.** The ledger notes when a timely line fell behind. If a busy line sent nothing more after that burst, the lag is dropped once it has been
idle for 4 s, and its next run does not inherit it. A line that went on quoting while behind keeps its lag, and so does a line of bars.

**Test.** `ALineWhoseLastQuotesWereHeldUpIsSilentAndNotMissing` and `ASourceThatHasStayedBehindKeepsItsLagThroughALull` in
`tests/unit/gateway/line_time_test.cpp`.

**Cost.** If such a source resumes as far behind as that burst was, its first quotes are late. The results until then call it overdue or silent.
