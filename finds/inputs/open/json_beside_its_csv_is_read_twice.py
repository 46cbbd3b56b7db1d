"""quotes.jsonl, made by pandas from quotes.csv beside it, doubles every quote, with exit 0.

Promise F7, and the changelog: "A table beside its copy in another form is read once". 0.8.0 has it too.
Trigger: times in microseconds, which to_json() cuts to milliseconds by default.
Cause: SharedQuotes::check_names(), which is there for conversions that round, compares only Parquet with text, and not JSON with CSV.
With "control" the JSON keeps the microseconds. A refusal passes.
"""
from files_rig import *

frame = ticks(900)
frame["time"] += pd.to_timedelta(np.arange(900) * 137 % 998 + 1, "us")
os.mkdir("day")
frame.to_csv("day/quotes.csv", index=False)
frame.to_json("day/quotes.jsonl", orient="records", lines=True, date_format="iso", date_unit="us" if CONTROL else "ms")
done = run("read", "day")
verdict(len(rows_of(done)) > 900, f"exit {done.returncode}; 900 quotes give {len(rows_of(done))}")
