"""symbol=AAPL/part-0.parquet with the columns TS, BP, AP is read as two stocks, BP and AP, with exit 0.

Promise F1. 0.8.0 reads AAPL's bid and ask. Caused by 221bbc20.
Trigger: short headings in capitals, as a database exports them, below a folder that gives the symbol. TIME, LAST, VOL is refused, which 0.8.0 read too.
Cause: is_table_of_tickers() in describe.cpp chooses the shape without the folder's column, and then drops the folder.
With "control" the headings are in lower case.
"""
from files_rig import *

os.makedirs("t/symbol=AAPL")
ticks(300, ("A",)).drop(columns="symbol").set_axis(("ts bp ap" if CONTROL else "TS BP AP").split(), axis=1).to_parquet("t/symbol=AAPL/part-0.parquet", index=False)
done = run("read", "t")
symbols = {row[1] for row in rows_of(done)}
verdict(symbols != {"AAPL"}, f"exit {done.returncode}, symbols {sorted(symbols)}; {said(done)}")
