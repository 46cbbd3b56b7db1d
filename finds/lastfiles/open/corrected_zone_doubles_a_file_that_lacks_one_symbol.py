"""A loop of hourly files, run again with the forgotten --zone, stores a file twice if it lacks the symbol of the last file's first row. Exit 0.

Promise F7. 0.8.0 has it too; 1d8dfd2c refused it, and 221bbc20 opened it again.
Trigger: the last file opens with a symbol (a new listing, or a thin one) that the earlier file lacks. All other symbols are shared.
Cause: Bookmark::moved_by() takes one symbol, first_row->symbol, for the whole market.
With "control" the last file opens with a shared symbol.
"""
from files_rig import *

days = [ticks(900), ticks(900, ("AAA", "BBB", "CCC") if CONTROL else ("NEW", "BBB", "CCC"), seed=2)]
for n, day in enumerate(days):
    day.assign(time=(day.time + pd.Timedelta(hours=n)).dt.tz_convert("America/New_York").dt.tz_localize(None)).to_csv(f"{n}.csv", index=False)
with cluster() as there:
    for n in range(2):
        must("feed", f"{n}.csv", *there)
    codes = [run("feed", f"{n}.csv", "--zone", "America/New_York", *there).returncode for n in range(2)]
    stored = must("export", "quotes", *there)
verdict(len(stored) != 1800, f"the second loop exits with {codes}; {len(stored)} quotes are stored, of 1800")
