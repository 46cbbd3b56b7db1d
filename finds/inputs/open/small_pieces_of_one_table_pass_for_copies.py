"""The 200 pieces of one shuffled table of trades, as Spark writes by default, are refused as having "the same quotes". The first advice, to move one away, loses trades.

Promise F2/J1. 0.8.0 read it rightly, so 52f1d3fe caused it.
Trigger: 3,000 trades of one cheap stock, at two prices, with times in seconds. No row is in two pieces.
Cause: SharedQuotes::check_overlaps() needs just 3 shared quotes, however many pairs of files it tries (here 19,900).
It goes by chance, so ten tables are tried. With "control" there are 4 pieces.
"""
from files_rig import *

rows, pieces, refusals = 3000, 4 if CONTROL else 200, []
for seed in range(10):
    dice = np.random.default_rng(seed)
    frame = pd.DataFrame({"time": pd.to_datetime(START + np.sort(dice.integers(0, 600, rows)) * 10**9, utc=True), "symbol": "F",
                          "price": 10 + dice.integers(0, 2, rows) / 100, "size": dice.integers(1, 999, rows)})
    os.mkdir(top := f"trades{seed}")
    for number, piece in frame.groupby(dice.integers(0, pieces, rows)):
        piece.to_parquet(f"{top}/part-{number:05}.parquet", index=False)
    if len(rows_of(done := run("read", top))) != rows:
        refusals.append(said(done))
verdict(refusals, f"{len(refusals)} of 10 tables are refused: {refusals[:1]}")
