"""A folder's key beats the file's OWN column of another name. Under exchange=us, a column `venue` or `mic` is ignored, so one venue's quotes pass for the best; exit 0.
Under symbol=BTC, the column `pair` (BTCUSD, BTCUSDT) is ignored, and the two become one symbol.

Promise F1 and F4. 0.8.0 read these CSV files rightly, so 52f1d3fe caused it for CSV.
Trigger: a folder above the file whose key comes earlier in kVenue or kSymbol than the file's heading does.
Cause: add_folders() in describe.cpp adds the folder unless the file has the SAME heading. A constant should never beat a column of its kind that varies.
With "control" the folder is region=us. A refusal passes.
"""
from files_rig import *

frame = ticks(900)
frame["venue"] = np.array(["N", "Q"])[np.arange(900) // 3 % 2]
frame["bid"] = (frame.bid - (frame.venue == "Q") * 0.05).round(2)
coins = ticks(900, ("BTCUSD", "BTCUSDT")).rename(columns={"symbol": "pair"})
coins[["bid", "ask"]] = coins[["bid", "ask"]].sub((coins.pair == "BTCUSDT") * 20, axis=0).round(2)
wrong = {}
for folder, table in (("exchange=us", frame), ("symbol=BTC", coins)):
    os.makedirs(folder := "region=us" if CONTROL else folder, exist_ok=True)
    table.to_csv("quotes.csv", index=False)
    table.to_csv(f"{folder}/quotes.csv", index=False)
    wrong[folder] = len(set(rows_of(run("read", f"{folder}/quotes.csv"))) - set(must("read", "quotes.csv")))
verdict(any(wrong.values()), f"of 900 quotes, these differ from those of the same file outside the folder: {wrong}")
