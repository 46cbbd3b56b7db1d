# `comove.replay(symbols=...)` looked at other symbols

**Found by** a model tester of release 0.6.0. A set, an Index or a Series lost members, so did `BRK B` in a list, and `[]` gave the whole market.

**Cause.** The value went to the program as any flag does: as its `repr()`, or each element as pasted text.

**Fix.** It is read as every list of symbols is, and goes in a file with each symbol quoted. A warning names those that the frame lacks. Any collection now repeats another flag.

**Cost.** None. **Tests.** `test_replay_looks_at_just_the_symbols_that_are_given` and the next, in `python/tests/test_frames.py`.
