# A leader that could not seal kept the lead

**Found by.** A model that reviewed release 0.4.0.

**How it showed.** The leader's open segment was removed. It could never seal it, filled its memory, stopped
taking entries, and went on leading.

**Cause.** Sealing needed the file, and its failures were only logged. So were those of saving a checkpoint.

**Fix.** A file that is gone or short is written again from memory. A failure to seal or to save is a `disk
error`, and makes the gateway unfit to lead, as a full memory does.

**Test.** The first two in `tests/sim/log/readiness_test.cpp`.

**Cost.** None that was seen.
