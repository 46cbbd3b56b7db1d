"""Trades that pandas or Polars have partitioned by exchange are refused, although the same table in one file is read.

Promise J1 (Parquet reads as its CSV would, with partitions), and the changelog: "exchange=N is a column in every format". 0.8.0 read it rightly, so 52f1d3fe caused it.
Trigger: time, symbol, price under exchange=N and exchange=Q.
Cause: add_folders() in describe.cpp takes a venue's folder only beside a bid and an ask; otherwise it goes to MixedFolders, which refuses.
With "control" the table is one file.
"""
from files_rig import *

frame = ticks(900)
frame = frame.assign(price=frame.bid, exchange=np.array(["N", "Q"])[np.arange(900) // 3 % 2]).drop(columns=["bid", "ask"])
frame.to_parquet("trades", partition_cols=None if CONTROL else ["exchange"])
done = run("read", "trades")
verdict(len(rows_of(done)) != 900, f"exit {done.returncode}: {said(done)}")
