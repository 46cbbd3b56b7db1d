"""After London's file (UTC, no flag), New York's with --zone is refused as perhaps "stored already", although they share no symbol. --after stored does not help.

Promise F7; journal/same-quotes.md says that one line may carry two markets. 0.8.0 stored both, so 5cbc2497 caused it.
The message's advice, --after 16:31, would leave out all of New York's file.
Cause: Bookmark::moved_by() asks for a shared symbol only if both files have a given zone, and not if `clock` differs.
With "control" London's file is fed with --zone Europe/London.
"""
from files_rig import *

london, york = ticks(900, ("VOD", "BP", "AZN")), ticks(900)
london.assign(time=(london.time - pd.Timedelta(hours=2)).dt.tz_localize(None)).to_csv("london.csv", index=False)
york.assign(time=york.time.dt.tz_convert("America/New_York").dt.tz_localize(None)).to_csv("york.csv", index=False)
with cluster() as there:
    must("feed", "london.csv", *there, *(["--zone", "Europe/London"] if CONTROL else []))
    done = run("feed", "york.csv", "--zone", "America/New_York", *there)
    stored = must("export", "quotes", *there)
verdict(len(stored) != 1800, f"exit {done.returncode}, {len(stored)} of 1800 stored: {said(done)}")
