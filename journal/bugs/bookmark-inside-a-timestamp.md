# A killed `feed_frames` refused the same pieces in another order

**Found by** a model tester. Release 0.6.0 does the same.

**It showed.** 23 pieces with shared times were fed, killed part-way and given again in reverse. That was refused as an edited file, and the advised `--after` left out 7 rows of one time.

**Cause.** A bookmark holds for another order only between two times. Full batches were cut there, but the last batch of each of the reader's blocks ended with the block.

**Fix.** For `feed`, the reader moves a block's last time into the next block.

**Cost.** One more move of each block in memory, which was not measured.

**Left, by reading.** A time with over 8,192 quotes still takes several batches, and `--in-order` hands out its blocks as they come. After a kill inside a time, such input must keep its order, and is refused otherwise.

**Test.** `Large.TheBlocksOfAFedFileEndBetweenTwoTimes`.
