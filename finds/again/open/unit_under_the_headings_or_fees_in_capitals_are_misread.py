"""The command misreads files much like those that fba36c4a mends. 0.8.0 does too.

Promise: H7 and K (a file that could be misread is refused).
Trigger: "In thousands of USD" just under the headings, or above a last row of Total or Cash; or unsigned shorts beside a negative row called FEES, "FX Forward" or "US Dollar".
Cause: cli/positions_file.cpp. Any row with an amount clears footnotes_, even one that is left out. looks_like_ticker() passes any first word of up to five capitals.
With the argument "control" the remark is the last line, and the row is "Accrued fees".
"""
from firm_rig import *

HEAD, ROWS, UNIT = "Ticker,Market Value\n", "AAPL,1250\nMSFT,-510\n", "In thousands of USD\n"
files = {"under the headings": HEAD + (ROWS + UNIT if CONTROL else UNIT + ROWS),
         "above Total": HEAD + ROWS + ("Total,740\n" + UNIT if CONTROL else UNIT + "Total,740\n")}
for row in "FEES", "FX Forward", "US Dollar":
    files[row] = f"Ticker,Market Value,Pos\nAAPL,1250,L\nMSFT,510,S\n{'Accrued fees' if CONTROL else row},-12,\n"
taken = {}
for name, text in files.items():
    (path := folder() / "x.csv").write_text(text)
    if not (done := comove("books", "read", path, check=False)).returncode:
        taken[name] = json.loads(done.stdout)["positions"]["MSFT"]
verdict(bool(taken), f"MSFT is -510,000 in the first two and -510 in the rest; taken as: {taken}")
