# `feed --follow` skipped rows of a file that was overwritten or preallocated

**Found by.** Model testers of release 0.4.0 (clients, reports).

**It showed.** It went on from its old offset, and exited with 0.

**Cause.** A file was known by its size alone, and zero bytes were consumed as text.

**Fix.** After every read, and while idle, the first and the last 4 KiB that were read are compared with the file.
Reading stops at a zero byte. Zeros that have had data after them for 2 s go to the parser, which names the row.

**Test.** `tests/e2e/test_feeding_whole.py`, the tests of overwriting and of zeros.

**Cost.** Two small reads for each poll. An edit in place that changes neither of those stretches is noticed only by the
next run.
