# Twins that returned to a retired line stored everything again

**Found by.** A model reviewer of release 0.4.0.

**It showed.** 1,000 quotes became 2,000 after `retire`, or after the line lost its place.

**Cause.** The run's number lived in the line's state, which a new run replaced.

**Fix.** Runs of twins are in a book of their own, by line and name.

**Test.** `tests/sim/gateway/twin_holes_test.cpp`, `OutlastRetirementAndTheLossOfAPlace`; `python/tests/test_twins.py`.

**Cost.** Past 1,024 runs the oldest is forgotten, and later runs have quotes refused that are no newer than it.
