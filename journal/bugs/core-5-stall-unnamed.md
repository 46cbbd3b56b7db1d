# Results that were sealed during a stall named no line

**Found by.** A model that tested the core.

**How it showed.** A busy line's source stalled for 8 s. From the fourth second on, results lacked its quotes and named nothing. So did one
result when a line was out of order for the first time.

**Cause.** After 4 s a producer's `idle` is believed, and `silent_lines` begins only after `max_gap` steps.

**Fix.** A line that quotes at least every 1.5 s is in `overdue_lines` from when its next quote was due, unless it is missing or silent.
It is a field of its own because the line may as well be quiet: `missing_lines` would raise an alarm at every close of a market, and
`silent_lines` has a stated length that alerts rest on.

**Test.** `EveryStepThatIsSealedDuringAStallNamesTheLine` in `tests/unit/gateway/line_time_test.cpp`, `tests/e2e/test_named_lines.py`.

**Cost.** A line that really is quiet is called overdue until it is silent.

**No fix is possible for the first disorder.** Up to the seal, the log has had exactly the batches of an orderly line, and a result never changes. So
whatever is named then is named for every orderly line at every version, which says nothing, and any wait is beaten by a longer disorder.
The same holds for the stall of a line that quotes rarely, or of a run that has just started. `grace_ms` sets the wait, heartbeats remove the guess,
and results have the quotes in `late_quotes` from their arrival on. Marking history afterwards would give one version two answers.

## Found in that fix, by models that tested it

| Find | Showed | Cause | Fix |
|---|---|---|---|
| fixesE-1, core3-1 | A site's line was never overdue | The site's parts did not copy the mark | They do |
| core3-2 | A producer that restarted during the stall was not overdue | A new run had yet to show that it is steady | It goes by the last run's gap until then |

Their test is `Stall` in `tests/sim/sites/lulls_and_moves_test.cpp`.
