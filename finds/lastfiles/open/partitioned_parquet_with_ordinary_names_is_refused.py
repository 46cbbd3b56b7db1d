"""Parquet below symbol=AAPL/ that 0.8.0 read rightly is refused for its file's name.

Promise K (files that worked go on working). Caused by 221bbc20.
Trigger: a name in capitals, even one that starts with the folder's symbol (AAPL_NBBO, AAPL-0, AAPL_1D, AAPL_2026Q1, Q1, TAQ_20260310);
or two pieces data-0 and data-1 that overlap in time, as pyarrow's basename_template gives.
Cause: doubt_folders_symbol() in describe.cpp.
With "control" the files are part-0 and part-1.
"""
from files_rig import *

table = ticks(300, ("A",)).drop(columns="symbol")
refused = []
for n, names in enumerate([["AAPL_NBBO"], ["AAPL-0"], ["AAPL_1D"], ["AAPL_2026Q1"], ["Q1"], ["TAQ_20260310"], ["data-0", "data-1"]]):
    os.makedirs(f"{n}/symbol=AAPL")
    for at, name in enumerate(names):
        table[at::len(names)].to_parquet(f"{n}/symbol=AAPL/{f'part-{at}' if CONTROL else name}.parquet", index=False)
    refused += [names] * bool(run("read", n).returncode)
verdict(bool(refused), f"refused: {refused}")
