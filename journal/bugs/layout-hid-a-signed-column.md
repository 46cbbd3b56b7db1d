# A confirmed layout counted new shorts as longs

**Found by** a model tester. It was left over from [bug 259](259-confirmed-layout-hides-questions.md).

**How it showed.** A file with `Position` and an unsigned `Market Value` was all long, and was confirmed. The next had a negative position, and Enter gave a net of +1.75M for +250K.

**Cause.** A minus beside a positive amount was news only under a heading that means shares.

**Fix.** It is news in any column that is not used.

**Cost.** A column such as a day's gain brings the question back once, at its first minus.

**Test.** "the first minus in any column that is not used is asked about" in `web/test/positions.test.js`.
