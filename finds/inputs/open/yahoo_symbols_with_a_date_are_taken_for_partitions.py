"""EURUSD=X_2026-03-10.csv and GC=F_2026-03-10.csv (Yahoo's currencies and futures, a file a day) are refused with "found no symbol".

Promise F2. 0.8.0 gave EURUSD=X and GC=F, so 52f1d3fe caused it.
Cause: symbol_in_name() asks is_partition() before it takes the date off the name, so the "value" is X_2026-03-10.
With "control" the names have no date.
"""
from files_rig import *

os.mkdir("day")
for symbol, rows in ticks(900, ("EURUSD=X", "GC=F")).groupby("symbol"):
    rows.drop(columns="symbol").to_csv(f"day/{symbol}{'' if CONTROL else '_2026-03-10'}.csv", index=False)
done = run("read", "day")
verdict({row[1] for row in rows_of(done)} != {"EURUSD=X", "GC=F"}, f"exit {done.returncode}: {said(done)}")
