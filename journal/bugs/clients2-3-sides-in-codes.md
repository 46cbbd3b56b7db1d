# Shorts in codes or other languages were booked as longs

**Found by** a model that tested the clients, and the rest by the models that worked on positions.

**How it showed.** Each of these gave wrong money with no question.

| File | Cause | Now |
|---|---|---|
| `Side` of 1 and 2, 1 and 0, or a dash and nothing | Any number's sign was its side | Numbers are signs only if one is negative. Two codes are a question, and more are unreadable. |
| `Bestand` and `Leerverkauf`, or `LNG` and `SHT`, under English headings | Two words were asked about only in a file that looked foreign | Any two are, unless one is a known kind of holding |
| Copies or summaries that the file's total counts too | Such a total ended all doubt, though a formula adds whatever is above it | It clears only sums of other symbols |
| Two lists under the same headings, with no date | Nothing compared them | A list whose symbols mostly come again is a question |
| A rate under an unknown heading | Only headings told | A column that is 1 in some rows is a question |

Dates under an unknown heading had also begun to get a question where they were the lots' own. They get none if each row has a day to itself.

**Test.** `web/test/positions.test.js`.

**Cost.** A book of longs with a column of two unknown words gets a question, and so do two equal lots under a total.

It left other cases, which [clients3-4](clients3-4-more-sides-in-codes.md) ends.
