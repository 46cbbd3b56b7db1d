"""Files named for their symbols, below a folder such as `instrument=spot` or `security=stock`, all become ONE symbol, "spot", with exit 0.

Promise F1/F2: the reader does not guess; per-symbol tables are read by their names. 0.8.0 read these CSV files rightly, so 52f1d3fe caused it.
Trigger: instrument=spot/BTCUSDT.csv and ETHUSDT.csv (also security=, pair=, stock=, at any height above the input).
Cause: add_folders() in describe.cpp takes any folder whose key is in kSymbol for the symbol column, although the files' names give other symbols. Two readings should stop the job.
With "control" the folder is kind=spot. A refusal passes.
"""
from files_rig import *

top = Path("lake", "kind=spot" if CONTROL else "instrument=spot")
top.mkdir(parents=True)
for symbol, rows in ticks(900, ("BTCUSDT", "ETHUSDT", "SOLUSDT")).groupby("symbol"):
    rows.drop(columns="symbol").to_csv(top / f"{symbol}.csv", index=False)
done = run("read", top)
symbols = sorted({row[1] for row in rows_of(done)})
verdict(done.returncode == 0 and len(symbols) != 3, f"exit {done.returncode}; the three files give the symbols {symbols}")
