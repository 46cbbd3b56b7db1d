"""The main line dies beside a thin one. Three of four versions are closed, a loss of 8% in one raises nothing, and nobody is told.

Promise: G10 and R3. It is another case of dead_line_passes_for_a_close_and_rules_stop.
Trigger: 200 stocks stop. The other line has 24 names, of which 6 tick each second. One of them falls by 8%.
Cause: the market counts as open whenever over 20 names have moved since it last was, so no closed stretch reaches kLullSteps.
account_for() (evaluation_account.cpp) drops `market closed` for a lull, and counts the version as checked, though its returns never
count in `deviations`. 0.8.0 alerts on all four, probably since it lacked ReturnHistory::is_closed(). With "control", the stocks' line goes on.
"""
from alerts_rig import *


class Thin(Market):
    def tick(self, second):
        self.silent = {name for at, name in enumerate(self.prices) if at % 4 != second % 4}
        return super().tick(second)


c = Cluster("--trading-time")
thin, stocks = Thin(c, names("F", 24), line="thin", seed=2), Market(c, names("ABCD", 50), line="stocks")
now = int(time.time())
stocks.history(*(range(now - ago * DAY - 700, now - ago * DAY + 600) for ago in (2, 1)), others=[thin])
stocks.history(range(now - 60, int(time.time())), others=[thin])
stocks.play(), thin.play()
wait(lambda: is_live(c))
for at in range(4):
    c.must("PUT", f"/v1/books/f{at}", {"positions": {f"F{at}": 1e6}})
c.must("PUT", "/v1/rules/losing", {"when": "pnl", "deviations": 8})
time.sleep(10)
if before := notices(c):
    raise RuntimeError(f"alerts before the trigger: {before}")
if not CONTROL:
    stocks.stop()
time.sleep(20)
thin.move(names("F", 4), 0.92)
time.sleep(30)
alerted = sorted(a["book"] for a in c.alerts() if a["kind"] == "pnl")
told = [each for each in notices(c) if each[0] == "interrupted"]
gains = [round(c.must("GET", f"/v1/pnl?book=f{at}&from={now}")["total"]["gain"]) for at in range(4)]
verdict(len(alerted) < 4 and not told, f"four books gained {gains}; alerts for {alerted}; notices {told}; status {status(c)}")
