# Splits are stated, and prices only confirm them

Session 1.

**Problem.** Up to 0.7.0 a jump of 1.8 times could become a split, with a ratio rounded from the prices, a date taken from them,
and a direction that they could turn round. Two feeds could date one split differently, so the log took a second split within
30 days for the first again unless the prices jumped twice. 27 of the 32 bugs about splits came after 0.6.0, and three known
issues remained: 26:1 was logged as 25:1, a rise of 41% hid a second 2:1, and adjusted closes after traded ones made a false fall.

**Rule.** A split comes from `comove split`, a table or a column. `SplitCheck` holds the prices against it, and either agrees or stops.

| Question | Chosen | What lost, and why |
|---|---|---|
| What is one split? | One symbol, and times less than 24 hours apart | The same UTC date. Sydney opens at 23:00 UTC, so a person's time and a vendor's date would count twice. Midnights of two dates are exactly 24 hours apart, and stay two. |
| How do old logs replay? | A flag on each split, `is_definite`. Without it the old rule holds. An export marks such a split with `?` where it follows another. | Going by the record's format. A checkpoint and a site's copy carry splits out of their records. |
| Are the prices adjusted? | A flag, a heading, or the first large split that they plainly follow or do not. Then all the input is held to that. | Always asking: yfinance's `Close` beside `Stock Splits` is adjusted and says nothing, and is the commonest such file. Deciding split by split, as before: one misdated row was dropped in silence. |
| Small ratios | They count if the kind is known, and otherwise ask for it | Ignoring those up to 1.2, as before, which left a 5% stock dividend as a fall. |
| A true move among splits | The row `1:1` in the table | `--jumps keep` alone. It waives every check at once. |
| Adjusted history that gains a split | The stated splits since the log's last price go at the seam, if a price that both have shows that the log lacks them | Requiring that price to agree. Every dividend changes adjusted closes, so a daily download would stop each week. Judging by the seam's own move: that was the known issue. |
| Where is a line's kind kept? | In `feed`'s bookmark | A field of the log. A follower learns its kind after it has opened the line, so that needs a further message, and the check at the seam already keeps a false move out. |
| A split that comes too late | The run fails once | Reading the log's steps to see whether it made a move, as before. That took 100 lines, and could repair nothing. |

**Wrong guesses.** I expected the code to shrink by half, and it stayed about as long: the checks that went were replaced by the table's
reader, the proposals and the seam. My first version called a late split a failure whenever `--jumps rescale` made traded prices
likely. That failed adjusted files which list their past splits, so a late split now needs a kind that is stated or proven.

**Lost.** An adjusted file no longer reveals that the log holds one of its old splits as a move. A file that is adjusted for some of its
splits and not for others is refused.

**Left.** A pipe, a Kafka topic and `send_frame` store no bookmark, so they do not set a line's kind. A split of 5:4 on a day when the stock
rises by a fifth makes unlabelled traded prices look adjusted, if it is their first. The report says which kind was taken, and `--prices` settles it.
