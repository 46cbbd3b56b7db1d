# Days were still summed, and yen added to dollars

**Found by.** A model tester of this round's fixes.

**It showed.** Two statements, each under `As of:,DATE` or a title of two lines, gave 3,150 for 1,650 with no question.
Rows marked JPY were added to unmarked ones.

**Cause.** A label and its value in two cells headed no section, only the last title was read, and an empty mark was
dropped before marks were compared.

**Fix.** `Layout.stated` gathers dates or currencies from every line that heads a section, for both the question and the
reading. No mark differs from a mark.

**Test.** `web/test/positions.test.js`, "statements under" and "a currency or date that only some rows have".

**Cost.** A file whose title names a currency, and whose later sections do not, gets a question.

**Second attempt.** A sign on the first amount alone was taken for all rows, as accounts write it, so one foreign first row
was added to the rest. Accounts repeat the sign on the total, so it is now a question unless a total or the heading bears it out.
The test file "spaces in thousands" had such a sign, and now has it on every row. Its old form is tested with the answer.
