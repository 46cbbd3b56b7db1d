"""`books read` takes values in thousands or millions at face value, and unsigned shorts for longs, with exit 0.

Promise: a file that could be misread is refused. 0.8.0 has it too; 051bb4d6 narrowed the checks of 0e3402ac.
Trigger: a remark "Amounts in 1,000 USD", "Values x1000", "All values in £m", "Values in GBp"; or a negative row INTEREST, COMMISSIONS or FINANCING beside a column of sides.
Cause: speaks_of_unit() and may_be_stock() in cli/positions_file.cpp.
With "control" the remark is "In thousands", and the row FEES.
"""
from firm_rig import *

files = {text: f'Ticker,Market Value\nAAPL,1250\nMSFT,-510\n"{"In thousands" if CONTROL else text}"\n'
         for text in ("Amounts in 1,000 USD", "Values x1000", "Values in 1000s", "All values in £m", "Values in €k", "Values in GBp", "Figures in MM")}
files |= {text: f"Ticker,Market Value,Richtung\nAAPL,1250,Kauf\nMSFT,510,Verkauf\n{'FEES' if CONTROL else text},-5,\n" for text in ("INTEREST", "COMMISSIONS", "FINANCING")}
passed = []
for name, text in files.items():
    (path := folder() / "x.csv").write_text(text)
    passed += [name] * (comove("books", "read", path, check=False).returncode == 0)
verdict(bool(passed), f"read with exit 0: {passed}")
