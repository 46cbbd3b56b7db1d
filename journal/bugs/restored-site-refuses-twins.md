# A restored site refused the twins that had been running

**Found by.** A model that read the code.

**How it showed.** Twins had left before a site's backup, and come back after it. After a restore they were told that another producer had replaced them.

**Cause.** A restored site gives each line that it has forgotten a run without a producer, so that results name it. That run looked like any other.

**Fix.** It has a fixed number, and twins may replace it.

**Test.** `tests/sim/sites/restored_lines_test.cpp`.

**Cost.** None.
