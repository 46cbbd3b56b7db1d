"""Below instrument=spot/, a CSV file's own symbols still become "spot", with exit 0.

Promise F1 and F4. 0.8.0 reads all of these rightly; 52f1d3fe caused it and 221bbc20 mends only a part.
Trigger: the symbols are in names that are short numbers (Hong Kong's 5 and 700);
or a file is read alone, as in a loop, and its name does not start with a capital (btcusdt, 7203, ^GSPC).
Cause: describe.cpp. doubt_folders_symbol() passes counts, and compares other names only across files.
With "control" the folder is kind=spot. A refusal passes; the columns isin and s, which 0.8.0 read, are refused here.
"""
from files_rig import *

def one(seed):
    frame = ticks(300, ("A",), seed=seed).drop(columns="symbol")
    return frame.assign(bid=frame.bid + 40 * seed, ask=frame.ask + 40 * seed)
both = lambda column: pd.concat([one(1).assign(**{column: "DE0007164600"}), one(2).assign(**{column: "DE0007236101"})])
cases = {"isin": {"quotes": both("isin")}, "s": {"quotes": both("s")}, "5 and 700": {"5": one(1), "700": one(2)},
         "btcusdt": {"btcusdt": one(1)}, "7203": {"7203": one(1)}, "^GSPC": {"^GSPC": one(1)}}
wrong = []
for n, (case, files) in enumerate(cases.items()):
    os.makedirs(folder := f"{n}/{'kind' if CONTROL else 'instrument'}=spot")
    for name, table in files.items():
        table.to_csv(f"{folder}/{name}.csv", index=False)
    done = run("read", folder)
    wrong += [case] * (done.returncode == 0 and any(row[1] == "spot" for row in rows_of(done)))
verdict(bool(wrong), f"read as the one symbol spot, exit 0: {wrong}")
