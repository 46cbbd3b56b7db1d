# A confirmed layout counted shorts as longs

**Found by** a tester (a model) of release 0.8.0, in Chromium. Net was +2,890,000 for +1,210,000, with no question.

**Cause.** Tuesday's file had no word that Monday's lacked: rows had only moved under a heading, or a percentage had turned negative.

**Fix.** [The command's rule](../two-readers-of-positions.md) is applied to every file.

**Cost.** One question at each load of a file with no short and a spare column. **Test.** `tests/browser/test_one_reading.py`.

**Two more cases,** found by a tester (a model). A negative row of cash kept the screen from asking, because it had two tests of whether a file is signed and only one ignored cash. A negative row of fees did so in both readers.
The question now follows the one test that the command has, in which only a stock's negative value shows that shorts have signs, and a negative weight marks a short. `tests/browser/test_one_reading.py` has the files.
