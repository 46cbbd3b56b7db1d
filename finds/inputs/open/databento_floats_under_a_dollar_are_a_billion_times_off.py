"""Databento's billionths in a float column of Parquet are read a billion times too large if the sample's prices are under $1 (options, penny stocks, FX), with exit 0.

Promise J1 (Parquet reads as its CSV would) and F1. 0.8.0 read it rightly, so 52f1d3fe caused it.
Trigger: bid_px_00 of 500000000 ($0.50) as float64, as pandas makes of integers once a row has lacked a side.
Cause: prove_price_style() in describe.cpp takes floats for billionths only if one has over nine digits, and else silently takes them for whole prices.
With "control" the columns are integers. A refusal passes.
"""
from files_rig import *

frame = ticks(900)
kind = "int64" if CONTROL else "float64"
cents = (frame.bid / 2).round()
pd.DataFrame({"ts_event": frame.time, "publisher_id": 1, "symbol": frame.symbol,
              "bid_px_00": (cents * 10**7).astype(kind), "ask_px_00": ((cents + 1) * 10**7).astype(kind)}).to_parquet("options.parquet")
done = run("read", "options.parquet")
verdict(done.returncode == 0 and float(rows_of(done)[0][2]) != 0.5, f"exit {done.returncode}; a bid of $0.50 is read as {rows_of(done)[:1]}")
