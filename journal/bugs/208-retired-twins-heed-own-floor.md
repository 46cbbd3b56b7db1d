# Twins that returned after `retire` heeded their own floor

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** They left out rows that the line lacked and exited with 0, or refused to start.

**Cause.** Their return is a new run, which was given the line's whole floor. A pipe also excused every row that it left out below the run's greatest number, though the run may lack some.

**Fix.** The floor records which twins last took the line, and what it was before them, until another run stores a quote. That goes wherever the floor goes, so it also outlasts the loss of the line's place. A pipe excuses only numbers up to `whole_through`, which the run has without a gap.

**Cost.** Two fields of the floor. Twins whose run began under 0.6.0 still get the whole floor after `retire`, but no longer leave out rows in silence.

**Test.** `test_twins_that_were_retired_fill_what_their_line_lacks` and the next, in `tests/e2e/test_owed_rows.py`.
