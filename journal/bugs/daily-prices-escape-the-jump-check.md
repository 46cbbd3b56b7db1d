# Daily rows headed `price` escaped the check of jumps

**Found by** a model tester of release 0.6.0. One file a day, or a followed file, stamped at the close: a 4:1 split gave -0.18 for 0.90 with `--jumps rescale`.

**Cause.** Rows were checked only if their own sample proved them daily, which one day cannot.

**Fix.** Rows that may be bars are checked for jumps, though not for repeats: those that are one a day at a daily step, those with `--bar-seconds`,
and under `--jumps rescale` those that are a minute or more apart. Calling them bars outright was rejected: a folder of snapshots, or a stream of ticks, repeats its dates rightly.

**Cost.** Followed ticks at a daily step stop at a jump from one date to the next, unless `--jumps` is given.
**Tests.** The last two of `tests/unit/files/splits_test.cpp`.
