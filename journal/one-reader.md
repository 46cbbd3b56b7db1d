# One reader for files and DataFrames

**Problem.** The Python client decided by itself what a frame meant, in 50 lines that knew nothing of bars. An
hourly close counted an hour before it was known, daily bars of several zones landed on different days, and a
column headed `close` was refused. The same table saved as CSV was read rightly.

| Option | Against |
|---|---|
| Port the rules to Python | Two readers, which is the fault |
| Bind the reader as an extension module | A wheel for each platform and Python, with libarchive, ISA-L and Abseil inside |
| Write the frame out, and run the program | `send_frame` needs the program, as `replay` already did, and each call starts it |

We chose the last. `comove read --packed` gives the quotes back as integers, so prices stay exact and skip the
client's conversion of each float. The reader needs the cluster's step to place bars, and the receipt that
opens a line already had it.

## Keeping it fast

Seconds until durable, on a local cluster and 32 shared cores at a load of 50 to 85. The middle row is of three
runs, in which 0.3.0 took 2.7 s for the ticks, and the others are medians of five.

| | 1 M ticks | 950,000 bars, wide | 100 ticks |
|---|---|---|---|
| 0.3.0 | 2.8 | 1.9 | 0.009 |
| Each distinct value spelled once, and rows joined in Python | 4.6 | 2.6 | 0.034 |
| Rows laid out by NumPy as a matrix of bytes | 2.3 | 2.2 | 0.034 |

Every tick has a time of its own, so spelling distinct values saved nothing there. Epoch numbers would be quick,
but lose the offset that dates a daily bar. A time is now put together from a table of its seconds, a table
of three digits, and a table of offsets. The wide frame's runs ranged from 1.6 to 2.8 s, so its difference is within the noise.

Frames showed a fault in the reader too. It took bars for daily only if the whole table had one time a date.
Symbols from two zones in one table have two, so the rule is now one time a date for each symbol.

## Results after `send_frame`

The manual sent a frame and fetched its groups, and got none, as they were yet to be computed. A fetch cannot
tell "not yet" from "the data ends here", so waiting there would delay every fetch of a finished day. The
producer knows its last quote, so `finish()` waits, on a line that asked for every version. A fetch warns if it
got nothing for that reason, or if results moved on while it ran.

## The examples

The Parquet example kept its place by the file's name and sent pieces in the file's order. So it skipped a new
file of an old name, and a file sorted by symbol came late. `comove feed` already sorts on disk and resumes by a
digest, and the example now uses it. The pieces go through a file and not a pipe: if the example were killed, the
program would take the pipe's end for the table's, and send half of it.

The Kafka example ran a process for each partition, and the first to start sealed its backlog's windows
alone. Declaring the lines helps only for 5 s, and only if the user knows to. One process now opens all the
lines as history before any sends.
