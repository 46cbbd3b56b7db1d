# Running nodes refused a log that was restored onto a single gateway

**Found by.** A model, as a tester.

**How it showed.** Quotes were acknowledged, but no results came until every other node was restarted.

**Cause.** A caller that knew several gateways refused any that kept a log alone. That rule is for a folder from before a cluster grew.

**Fix.** It follows a lone gateway whose log was restored from the very log that it knows, in C++ and in Python. Its majorities, for the clock, the catalog
and reads past damage, are then of one. Any other lone log is still refused, since it needs nobody's consent to run, and the message now says what to do.

**A first try** passed the tester's script, but not a test that then made a list view. A publisher dials the catalog only when it needs it, and that
link knew no log. So the process now remembers the lone log that it has followed.

**Wrong guess.** A later era looked like a wider test, but a lone gateway draws one at every start, also on an abandoned folder.

**Cost.** None.

**Test.** `test_nodes_and_producers_that_run_on_follow_a_restore_onto_a_single_gateway` in `tests/operations/test_restoring.py`.
