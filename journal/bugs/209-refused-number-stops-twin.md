# A quote that was refused for one twin stopped the other

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** After two quiet minutes one twin had an early quote refused. The other brought it half a second later, and was stopped for starting its numbers again.

**Cause.** A refused quote raises the run's greatest number but not its time, and a lower number over a minute newer than that time was taken for a new count.

**Fix.** The run records the span of its refused numbers. Within it, a number that the run lacks may have any time. Copies are compared as before.

**Cost.** Two numbers in the run's state. A source that does count anew within that span is stopped at its first stored number instead.

**Test.** `ARefusedNumberMayBeStoredHoweverLongTheSourceWasQuiet` in `tests/sim/gateway/owed_test.cpp`.

**Tried and dropped.** Applying the check only below the greatest stored number. A refused number may have stored ones after it.
