# A quiet line was missing from every result after a restart

**Found by.** A model tester of the clients, in 0.8.0.

**It showed.** A Kafka partition that was read to its end stayed in `missing_lines` until its next quote.

**Cause.** There were two. A run takes over the last one's lag, even if that was only the age of a backlog, and the rule that forgets such a lag asked for a quote of the run itself.
And a twin that had called `resume()` still said that it did not know where it stood, so its word that it was idle did not count.

**Fix.** The rule also covers a run of history with no quote, unless the source had kept pace with the clock. Only the leader's wait changes, so it needs no format. A twin that resumes gives its next number at once, in C++ and Python.

**Test.** `QuietRestarts` in the simulator, which also checks that a delayed source is still named.

**Cost.** None.
