# Three wrong answers about books and alerts

Session 4. The developer and the tester were models.

## A misprint and its correction

Values do not follow prices, so 100, 10, 100 counted as -90% and then +900%, and left a long book eight times its value in false gains.

| Option | |
|---|---|
| A form that is the same both ways, such as a share of the higher price | It needs no memory, but a takeover at twice the price would cost a short 50% and not 100%. |
| Large moves compound within some minutes | Two misprints about that far apart give a worse error than before. |
| The leader marks corrections in the step | It changes a stored format, and old steps would stay wrong. |
| A change that undoes a jump counts as minus that jump, for everybody | **Built, pushed, and wrong.** Sums of ranges added up, and a step still cost nothing for a book. But the tester bought at 250 in a real jump from 100, and lost 150% as it fell back. |
| **It does so only for the value that was held at both** | Chosen. |

A step keeps its plain changes, and lists what its few undoings would add. An account notes a position only if it trades while a jump can be undone. Every large change is a jump too, and each account knows
which part of its value has counted it in full. So a price that goes back and forth cancels in pairs, and no reader has to look back before its range.

The price is that two ranges which are cut inside a misprint do not add up to the whole. The second begins at a false price, and nothing tells that from a true one.

## A change that was given up

`Seen-Revision` was compared with the book's entry, which trades do not write until they are folded. Now a change is void if, since then, the book has been traded and its caller has made a batch.
Voiding it for anybody's trade would have starved a busy book. A drop had no condition on trades at all, and its `If-Match` overlooked them.

One who trades a book in every batch can still starve its own `put` or `drop` of it. Telling its streams apart would have needed a stored field and a new header.

## A feed that dies just before the close

A minute and a step of leeway let closes vary, and so excused that minute. With no leeway, half of a ragged market's closes would be told. A stop is now told if three quarters of the earlier closes came later.
A market that closes on the second has no false notice, and a ragged one has some. A close also excused rules that had stopped in its last minute for another reason, and no longer does.

The steps already say when each market day began, and an hour's shift of that is a change of the clocks. So the close moves with it. My first version corrected only the weekend's length,
and the test with real processes then expected the next opening an hour early. Each pause is now measured by today's clocks.

The first day's close, a half day, a holiday, and the first opening after the clocks go back cannot be known from the log. They are told.

## What the checks found

- The simulator's audit said that an alert had come twice, in 1 seed of 12. The rule was right: the audit had revived a cause that might have ended amid an outage, on a silence that another cause explained.
- A rule on every book tells of a skip in each shard, and keeps no state of it. So its notice ended at once, and the next shard's began another. It now lasts 3 s.
- If several causes of one alert went at once, its end had the version of the last in the list, and not of the latest.
