# The log keeps what a cursor owes

**The problem.** A bookmark travels with its batch, so it is written before the batch's fate is known. Release 0.6.0 guessed which quotes would be
refused, and corrected the bookmark afterwards. Bugs 201 to 203 were three ways for that to fail: the correction was dropped, the guess was wrong,
and the list did not fit. Each ended with rows called stored that were not.

**The options.** They were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Wait for each receipt, and store the bookmark afterwards | A kill between the two stores the batch twice. |
| Tell the next run the last run's refusals, by number | What it inherits must go into its own cursor, which has 4,096 bytes. Those ranges are also joined beyond 64. |
| Refuse a whole batch if any quote is refused | One row stamped in 2096 would stop a live line. |
| For twins, take the complement of the run's stored numbers | It cannot tell refused from left out, and fails where a plain run and twins take turns on one file. |
| **Batches give their quotes' places, and the log keeps the refused ones** | Chosen. One mechanism serves plain runs and twins, and needs no clock. |

**The rule.** For each record, owed = (owed − sent) + refused. A run's first cursor empties the set, unless it continues the stored one's source.
Among twins a number is owed only while no twin has had it stored, and the cursor with the greatest `through` wins.

**The bound** is 32 KiB of ranges for a line, since twice that on every line would not fit a checkpoint. The leader finds that a batch would pass it only after sifting, which has added the batch's new
symbols to its table. So it logs those symbols alone, and then stops the run. Checking beforehand would have allowed one batch over the bound,
which for 384 lines and freely chosen places is some hundreds of megabytes of checkpoint.

**What stays in the cursor.** Stretches that 0.6.0 listed, and torn rows that are now whole, until each is sent. The log takes over from there.

**The cost.** About 20 bytes in each batch and record of `feed`. A line that owes nothing does no more work than to store them.
