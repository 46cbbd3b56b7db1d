# A late quote changed windows after its mark had gone

**Found by.** A model that tried the other testers' leads.

**How it showed.** In trading time, a late closing quote made a night's version take a place. At a daily step, a correction during a holiday
cost a halted stock its reopening return. Both windows differed from the file's after `late_quotes` had become empty.

**Cause.** The mark stayed with the step that took the quote in, and these effects lie in later steps.

**Fix.** The ledger carries late quotes through the lull (`gateway/late_book`). Each step that they may have changed lists them as `lingering`:
in trading time every step until a whole market moves, and at a daily step the next one with moves. A tape could not carry them itself,
since a judge that restarts reads only its window's steps.

**Test.** `tests/unit/gateway/late_book_test.cpp`, `tests/e2e/test_named_lines.py`.

**Cost.** At a daily step every late quote is marked for one version more, also where it changed nothing.

Ageing prices by the late quote's own time would have removed the daily effect, but changes what a seal computes, and does nothing for nights.
