# After a restore, a line that has since moved resumes beyond what the restore lost

**Found by.** A model that tested the operator's tools.

**How it showed.** A line stored rows in the main log after its backup, and moved to a site. After the main log's restore, `feed` called all rows stored and exited 0.

**Cause.** The site's cursor stands for what the old log had too, and nothing compares the two.

**Open.** No fix was tried. A cursor is one place in its source, so going back to the restored one would store the site's rows twice. What is left is to fail: the new log would keep
which log its cursor came from and that cursor's date, compare it with that log's answer, and count a loss for `feed` as `Head.losses` does.

**Test.** `tests/bugs/test_lines.py`, expected to fail.
