# Sides in the quantities were passed over

**Found by** a model that tested the clients.

**How it showed.** Beside unsigned values, `500 S` under Quantity, or the columns `Buy Qty` and `Sell Qty`, brought no question, and shorts were booked as longs.

**Cause.** A quantity that was no number was ignored, and only the word Short made a heading suspect.

**Fix.** A known side beside a number is read, once the user has chosen that column. Unknown words that differ between quantities are asked about. So are a column of quantities sold, and two columns of which each row fills exactly one, under any headings.

**Test.** `web/test/positions-doubts.test.js`: "a side in the quantity's cell" and "quantities bought and sold".

**Cost.** A question for a book of longs with such columns. Two columns of quantities cannot be chosen as the side: the question says to add a Side column or minus signs.
