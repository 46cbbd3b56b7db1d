# A feed that sent nothing closed a window that was left open

**Found by** a model that tested the clients of release 0.6.0.

**How it showed.** `feed` was stopped in the middle of a window, and then run once with yesterday's file, which it refused. The window was sealed on half its quotes, with no mark.

**Cause.** A refusal ended the line, so that results would not name it as missing. So did a run that left out every row, and a follower that stopped at an old row.

**Fix.** The floor records whether a quote has been stored since the line last ended. A run that has sent nothing of other input ends the line only if it found it ended. One that stops part-way leaves it open. Without an end to wait for, a cursor that has places and no quotes gets a receipt of its own.

**Cost.** A line that was left open stays so until its own input goes on, or it is retired.

**Test.** `test_a_run_without_quotes_leaves_its_line_as_it_was` in `tests/e2e/test_owed_rows.py`.
