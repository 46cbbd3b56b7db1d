# Feeding A, B and A stored A twice

**Found by.** Model testers of release 0.4.0 (clients).

**It showed.** So did restarting `feed - --follow < file`.

**Cause.** The cursor described only the last file, and standard input was always taken for a pipe.

**Fix.** The cursor also holds the bookmarks of earlier files, and standard input is asked what it is.

**Test.** `tests/e2e/test_feeding_whole.py`, `test_a_line_remembers_its_earlier_files` and
`test_a_file_on_standard_input_resumes`.

**Cost.** A cursor grows by about 60 bytes a file. Its 4,096 bytes hold about 60 files, and a live run keeps only 3,
since it stores a cursor every millisecond. A file that has been forgotten is still sent again.
