"""000001_20260310.csv (Shenzhen) and 005930_2026-03-10.csv (Seoul) are refused with "found no symbol", while 600000_20260310.csv (Shanghai) is read.

Promise F2 (per-symbol tables). 0.8.0 read them rightly, so 52f1d3fe caused it. The advice, --symbol for all rows, would merge a folder's symbols.
Trigger: a six-digit code that starts with 0, then an underscore and a date.
Cause: kPiece in read/file_name.cpp has 0\\d{5}_\\d+.* for Hive's 000000_0, which matches a date too.
With "control" the codes start with 6.
"""
from files_rig import *

codes = ("600001", "605930") if CONTROL else ("000001", "005930")
os.mkdir("day")
for symbol, rows in ticks(900, codes).groupby("symbol"):
    rows.drop(columns="symbol").to_csv(f"day/{symbol}_20260310.csv", index=False)
done = run("read", "day")
verdict({row[1] for row in rows_of(done)} != set(codes), f"exit {done.returncode}: {said(done)}")
