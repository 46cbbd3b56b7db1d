# An election just after a close costs the broker two seconds

**Open.** It showed once, in [600 calm windows on 15 machines](../the-leaders-thread.md).

**How it showed.** A gateway was elected 53 ms after a close, 20 ms after the leader was last heard. That leader's host was taking half a core. Its seal had gone ahead to the judges, and was not committed.
All ten judges took the step back. The version reached the screens after 1.3 to 2.0 s and the next after 0.5 to 1.2, and most screens were told `stale` meanwhile. No answer was wrong.

**Cause,** by the judges' logs and not confirmed. Taking a step back rebuilds a judge's state, which takes over a second at 100,000 instruments. Why the election came after only 20 ms is not known.

No fix was tried, and there is no test: the simulator's judges take no time.
