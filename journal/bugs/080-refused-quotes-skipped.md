# A second `feed` called refused quotes stored

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** A bar that was ahead of the clock was refused. The next run skipped it and exited with 0.

**Cause.** The bookmark counted what was sent.

**Fix.** The bookmark lists the places of refused quotes, and the next run sends those first. A run may be killed before
it hears of a refusal, so quotes that are ahead of its own clock are counted as in doubt until
their receipt. Refusals that cannot be placed (a twin's, merged ranges, over 100 stretches) are counted, and
fail later runs. Keeping the refusals in the gateway was rejected: it needs more stored state for each line.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_refused_quote_is_sent_again_by_the_next_run`;
`tests/unit/feeding/bookmark_test.cpp`.

**Cost.** Two round trips for each batch that is ahead of the clock. A kill between another kind of refusal and its
receipt still leaves it unlisted.
