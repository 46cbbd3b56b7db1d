# `feed` refuses a file that goes on within a second, after a file of other symbols (open)

**Found by** a model that tested the checks for repeated rows. 0.4.0, which has no such check, stores the file.

**How it showed.** Files of `A` and of `B`, with times in whole seconds, took turns on one line. `B`'s first file was cut within a second.
Its next was refused whole, with exit 1 and a message that names `--from-start`. Its rows would have been too late to count.

**Cause,** by reading. The file lies in the line's past, which `A` has moved on, and its first time is one that `B` has had.

**Fix.** None tried. Rows of one second cannot be told from a repeat by their times.

**Test.** `tests/bugs/test_clients.py`, expected to fail.
