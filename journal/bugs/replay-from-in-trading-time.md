# In trading time, a replay with `--from` dropped early events

**Found by** a tester (a model), on real processes.

**How it showed.** An event in a file's first 121 open versions was left out, with the false warning that windows were gone.

**Cause.** The first version has no move, so it is closed and was no part of the lead-in. The next one has a predecessor, which was taken for lost history.

**Fix.** The first window that is read decides, whether closed or not.

**Cost.** None.

**Test.** `test_in_trading_time_the_first_versions_keep_their_events`.
