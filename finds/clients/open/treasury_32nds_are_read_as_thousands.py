"""Prices in 32nds, as CME writes Treasury futures, are read with the apostrophe as a thousands mark and no word. One tick across a whole point becomes a move of 0.6%.

Promise: F1 (the reader does not guess: two readings stop it).
Trigger: a file with prices such as 110'315 (110 and 31.5/32), which is one tick of 0.014% under 111'000.
Cause: src/input/files/read/price_text.cpp drops an apostrophe before three digits, as for Swiss 1'234.50, although no price of the file has a decimal mark.
With the argument "control" the same prices are decimals.
"""
from clients_rig import *

file = folder() / "zn.csv"
prices = ["110.96875", "110.984375", "111.0", "111.015625"] if CONTROL else ["110'310", "110'315", "111'000", "111'005"]
file.write_text("ts,symbol,price\n" + "".join(f"{1739284200 + n},ZN,{price}\n" for n, price in enumerate(prices)))
done = comove("read", file, check=False)
read = [float(row.split(",")[2]) for row in done.stdout.splitlines()[1:]]
verdict(done.returncode == 0 and read[2] / read[1] > 1.001, f"exit {done.returncode}, and the prices are {read}")
