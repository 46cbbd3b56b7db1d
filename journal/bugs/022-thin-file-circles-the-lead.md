# A long, thin file made the lead go round

**Found by.** A model that tested the log.

**How it showed.** Feeding 1.2 million quotes, one a second, caused an election every 1.5 s, with no fault.

**Cause.** The leader read ahead by a million prices, here in as many windows. Each checkpoint copies and
later frees them on the log's loop, which took longer than the election timeout.

**Fix.** Lines that are ahead are also held back once 32,768 windows are open. The book does not count as full
then, so no window is sealed sooner.

**Test.** `tests/sim/gateway/thin_history_test.cpp`.

**Cost.** `feed` of such a file returns later, since most of it is stored only as its windows are sealed.
