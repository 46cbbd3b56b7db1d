# What `feed` may send: one bookmark and a floor

**Problem.** `feed` packed a line's past into its 4,096-byte cursor: about 40 bookmarks, a Bloom filter of older files,
another of symbols, and 16 bits of each of the last four quotes. It then guessed, by rules such as "half of the first block
lies in the past". Each guess had a case on either side. A file that overlapped the last by one row, or had a new symbol, was
stored twice. A file that only went on within a second was refused. The cursor also knew nothing of what a pipe or a faster twin
had stored: 760 quotes for 400 rows, with no fault.

| Option | Outcome |
|---|---|
| More evidence in the cursor | It is what 0.5.0 did. A file cut between two equal trades has the same bytes as one that repeats a row, so no evidence is enough. |
| Drop copies by content in the log | Not built. Of the prices 10, 11, 10 at one time, the second 10 is no copy. It would also read segments that retention may have deleted. |
| The log keeps the greatest stored time, and `feed` asks about anything at or before it | Chosen. It needs no view token, no sealed window, and nothing of symbols or venues. |

The cost is a flag for overlapping files, for a file that is cut within one timestamp, and for one that opens with a snapshot.

**What the first statement of the rule lacked.**

- *Twins.* With one floor for the line, a twin that joins behind another is always refused. So a receipt gives the floor of the
  runs before the present one. Within a run of twins the numbers tell copies.
- *Quotes after the bookmark* need not void it. The bookmark still proves its own rows, and the rest must be later than the floor.
  Comparing the floor with the bookmark's last time was tried on paper in place of a flag in the log. It misses a twin that went on
  within the same timestamp. It is used only for lines that 0.5.0 left, which have no flag.
- *`--after stored` must use the bookmark too.* A run that is killed within a timestamp has raised the floor to that time, so the
  floor alone would leave out the rest of it. For the same reason a run that sends nothing stores no bookmark: a loop over old
  files would otherwise erase that of the file in which it was killed.
- *An edited file* shows only after the bookmark's count of quotes has been read, and a pipe cannot be read again. With
  `--after stored`, the quotes from the first one past the floor are kept until then. For the same file that is nothing.
- *The upgrade.* Converting a checkpoint as it is loaded would give replicas different floors, by where each had saved.
  The leader writes the floor into each new run's record instead, and estimates it the first time.

**A followed pipe** at first did not heed the floor, and so stored 20 quotes for 10 rows. A live source that is started again begins
with stragglers or a snapshot, so a refusal would stop the line each time, and drop what had been read. Leaving the rows out with exit 0 would hide the
loss of those that only share the floor's timestamp. So they are treated as refused quotes are: a warning at once, the line goes on, and the exit is 1.
A twin's pipe was at first excused, since one that comes back finds its own rows below the floor. That hid the same loss under a new name, so only numbers that its run has passed are excused.
