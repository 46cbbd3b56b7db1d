"""Sends a Parquet file of quotes as history, and resumes where an earlier run was stopped.

The file has the columns ts (with a zone), symbol, bid and ask, and is in the order of time. It is
read a piece at a time, so it may be larger than memory. This needs pandas and pyarrow.

Usage: python3 parquet_feed.py CLUSTER_FILE PARQUET_FILE
"""

import sys

import pyarrow.parquet

import comove

file = pyarrow.parquet.ParquetFile(sys.argv[2])
with comove.Feed(sys.argv[1], line="parquet", every_version=True) as feed:
    name, _, count = feed.stored_cursor().decode().rpartition(" ")
    stored = int(count) if name == sys.argv[2] else 0
    rows = 0
    for piece in file.iter_batches(batch_size=50_000):
        unsent = piece.slice(min(max(stored - rows, 0), len(piece)))
        rows += len(piece)
        if len(unsent):
            comove.send_frame(feed, unsent.to_pandas(), cursor=f"{sys.argv[2]} {rows}")
print(feed.totals())
