# Adjusted closes made a false move after a log's traded ones

**Found by** model testers.

| It showed, with exit 0 | Cause | Fix |
|---|---|---|
| A file that started after the log's last price, or a stream, was adjusted for a 3:2 on a later row. The log got a fall of 33%. | Only a price of both was compared, and only at the first new bar. | The step from the log's price to the input's is kept. At each later split for which the input is adjusted, `feed` stops if that step is the ratio to within a quarter of its size. With a price of both, any difference of over half its size stops it. |
| 2:1 on the first new bar and 3:2 later were logged as 2:1. 0.6.0 logged 3:1. | The price of both was not asked if that bar stated a ratio. | It is asked first. |
| A dividend of a tenth hid a 3:2. With 10:1 it stopped the run, which 0.6.0 read. | A remainder of over a tenth was taken for a further split. | The limit is 1.2, under which no ratio counts as a split. |

**A first attempt** multiplied by the first new bar's ratio again if the price truly moved that way. A model tester got 9:4 for 3:2.

**Not chosen.** Announcing the split from the move alone, which [gave a false one](adjusted-closes-gave-a-false-split.md).

**Cost.** Pieces of one adjusted file are refused if a true move between them is that near to a ratio in the later piece. `--jumps keep` sends them.

**Impossible.** 150 and then 120, before a 3:2, is a fall of a fifth in adjusted pieces, or a rise of a fifth after traded prices. To refuse every move would refuse each piece that has a split: `tests/bugs/test_adjusted_sequel.py`.
A follower cannot know of a split before its row, so it has stored the move when it fails.

**Tests.** In `tests/e2e/test_late_splits.py`, from `test_the_overlap_gives_the_whole_ratio` to `test_a_split_with_a_large_dividend_is_refused`.
