# After a restore, a line that had since moved resumed beyond what the restore lost

**Found by.** A model that tested the operator's tools.

**How it showed.** A line stored rows in the main log after its backup, and moved to a site. After the main log's restore, `feed` called all rows stored and exited 0.

**Cause.** The site's cursor stands for what the old log had too, and nothing compared the two.

**Fix.** A cursor is one place in its source, so going back to the restored one would store the site's rows twice. What is left is to say so. A log keeps the date of the cursor
that it took over. No log drops a cursor, so some other log must have one as new. If all answer at a later start and none has, the line counts a loss. The count travels with the line,
the producer is warned, and `feed` treats it as it does a single gateway's loss. No decision of the handover depends on it.

**An option that lost.** `feed` could keep the old log's place in its bookmark, and ask for that. It knows only the place at the move, so it would have failed after a restore that lost nothing of the line.

**Regressions (fixesO-1, fixesO-2).** A model that tested this fix got false alarms. A restored main log did not know that it should ask a site that was down, so the absence of a cursor proved nothing.
A new site in place of a retired one had none either, and a log that refuses twins answers without its cursor. The check now covers only moves to or from the main log, whose knowledge is restored
together with what it took. Retiring a site clears the main log's dates, in place of a list of lines that could not be judged.

**Still open.** A move from one site to another is not checked, and only the log that the line left last is. For the others, each log would have to keep a date for every log that the line has been in.
While a log does not answer, the producer gets only the warning that it always got.

**Tests.** `tests/sim/sites/left_logs_test.cpp`, `tests/operations/test_left_logs.py`. `tests/bugs/test_left_twice.py` shows the rest.

**Cost.** Fields in `LineState` and `RunRecord` under format 4, and in three messages. `feed` doubts every file that the line had carried until then, also those that are whole.
