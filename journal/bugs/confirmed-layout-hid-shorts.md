# A confirmed layout counted shorts as longs

**Found by** a tester (a model) of release 0.8.0, in Chromium. Net was +2,890,000 for +1,210,000, with no question.

**Cause.** Tuesday's file had no word that Monday's lacked: rows had only moved under a heading, or a percentage had turned negative.

**Fix.** [The command's rule](../two-readers-of-positions.md) is applied to every file.

**Cost.** One question at each load of a file with no short and a spare column. **Test.** `tests/browser/test_one_reading.py`.
