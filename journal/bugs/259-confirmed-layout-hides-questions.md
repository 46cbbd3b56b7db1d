# A confirmed layout hid the questions about a later file of positions

**Found by** a model tester of release 0.6.0. A file with the same headings and a table of shorts, a section of shorts, a row in yen or `950.000` was accepted by Enter. One net was +1.25M for +760K.

**Cause.** A layout kept every choice, also those that depend on the rows, and the table was chosen whatever else the file held.

**Fix.** A layout also keeps the grounds that the user saw: other tables, currencies, the decimal mark, and words that may mark shorts.
A choice holds for a later file only if that has no new grounds. A heading that says "short" raises the question even if some amount has a minus.

**Rejected.** Keeping only what the user picked. One who was asked, and rightly chose the value's sign, would still miss a new section of shorts.

**Cost.** Layouts that 0.6.0 stored have no grounds, so their questions come once more. **Test.** "after ..., ... waits for ..." in `web/test/positions.test.js`.
