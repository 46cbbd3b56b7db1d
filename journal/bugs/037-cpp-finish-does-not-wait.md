# The C++ `finish()` did not wait for results

**Found by.** A model that tested security.

**How it showed.** A live line that started next cost 982 of 1,000 versions.

**Cause.** Only `feed` and Python waited, and a timely line ended the pacing.

**Fix.** `finish()` waits with the `ResultWatch` that `feed` uses, and `end()` is the call that does not. A
live line no longer ends the pacing, so a producer that may not read results loses none either.

**Test.** `ALiveLineGoesOnOnceTheLastResultIsIn` in `tests/unit/gateway/every_version_test.cpp` shows the
loss. The wait itself was checked with the finder's program only.

**Cost.** `finish()` takes as long as the results do.
