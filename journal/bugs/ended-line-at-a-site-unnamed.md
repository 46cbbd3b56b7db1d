# A result lacked the last quotes of a site's line, and named neither

**Found by** a tester (a model), from reading. Three tries on real processes had missed the timing.

**How it showed.** A line sent a quote and ended, while its site held the version for another line. The site was then cut off. The main log had
its word and not its prices, and named only the running lines. One or two versions so lacked an acknowledged quote, and named neither its line nor `site.NAME`.

**Cause.** The site worked out the last version of an ended line from the time that it had reached. That failed in three ways: a late quote counts for a later version,
a line that has lost its place has no time, and the main log did not store the change if a line ran again and ended between two pulses.

**Fix.** A site already counts each line's quotes by the version that they count for. It now takes the last version from those counts, under its own name
for lines without a place, and the main log stores each change.

**Rejected.** Also naming the site while a line has `late_from`. That mends only the first way.

**Cost.** One more small record in the main log once an ended line's quotes are sealed. No format changes.

**Tests.** `TheLateQuoteOfALineThatHasEndedIsNotLeftOutUnnamed` and the two after it, in `tests/sim/sites/holds_test.cpp`.

**A mistake in them.** At first they ended every line as the cut healed, and some new seeds failed with "has quotes and no step". The site's prices had come just after the last seal,
and no line was left to pass another version. A further line now runs afterwards, and the same audit sees them count.
