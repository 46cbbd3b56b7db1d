"""Signed files that 0.8.0 reads rightly are refused.

Promise K. Caused by fba36c4a and 051bb4d6.
Trigger: a sole short in RDSa.L or BRKb, or in the stock LOAN; "Weight vs Benchmark" or "Allocation Drift"; a footer with "one million dollars" or "0800 000 123".
Cause: may_be_stock(), is_weight() and speaks_of_unit() in cli/positions_file.cpp.
With "control" the files lack those parts.
"""
from firm_rig import *

PLAIN = "Ticker,Market Value\nAAPL,1250\nMSFT,-510\n"
files = {it: f"Ticker,Market Value,Sector\nAAPL,1250,IT\n{it},-510,Energy\n" for it in ("RDSa.L", "BRKb", "LOAN")}
files |= {it: f"Ticker,Market Value,{it}\nAAPL,1250,-1.2%\nMSFT,-510,2%\n" for it in ("Weight vs Benchmark", "Allocation Drift")}
files |= {it: PLAIN + it + "\n" for it in ("Accounts are insured up to one million dollars", "Call 0800 000 123")}
refused = []
for name, text in files.items():
    (path := folder() / "x.csv").write_text(PLAIN if CONTROL else text)
    refused += [name] * bool(comove("books", "read", path, check=False).returncode)
verdict(bool(refused), f"refused: {refused}")
