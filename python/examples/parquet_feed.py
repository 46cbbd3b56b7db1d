"""Sends a Parquet file of quotes as history, and resumes where an earlier run was stopped.

The file is a table as `comove feed` reads them, with its rows in any order. It is read a piece at
a time, so it may be larger than memory. This needs pandas, pyarrow and the comove program.

Usage: python3 parquet_feed.py CLUSTER_FILE PARQUET_FILE
"""

import sys

import pyarrow.parquet

import comove

# One null would otherwise make floats of a piece's whole numbers, and round its nanoseconds.
pieces = (batch.to_pandas(integer_object_nulls=True)
          for batch in pyarrow.parquet.ParquetFile(sys.argv[2]).iter_batches())
print(comove.feed_frames(sys.argv[1], pieces, line="parquet"))
