"""While one rule on `deviations` warms up, the feed dies. The owner's other rules stop, and the owner gets no notice of it.

Promise: G10 and R3 (the owner of an unchecked rule is told why). 0.8.0 told `stale`.
Trigger: plain use on a first day (or any day at steps over an hour): a rule on `deviations` over many steps, beside other rules.
Cause: `warming up` concerns only that rule, but is folded into the owner's one outage notice. note_interruption() (outages.cpp)
takes every later reason on that view for told, however long the warming lasts. note_lags() skips that owner too.
With "control" there is no rule on `deviations`.
"""
from alerts_rig import *

c, hook = Cluster(edit=lambda text: text.replace("window = 30", "window = 300")), Webhook()
c.market()
c.must("PUT", "/v1/destinations/hook", hook.body)
c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1e6}})
c.must("PUT", "/v1/rules/losing", {"when": "pnl", "book": "alpha", "above": 200000, "to": ["hook"]})
if not CONTROL:
    c.must("PUT", "/v1/rules/slow", {"when": "pnl", "book": "alpha", "deviations": 8, "steps": 240, "to": ["hook"]})
time.sleep(40)
show(c, "before")
before = len(hook.alerts)
c.feed.kill()
within(45, lambda: hook.alerts[before:])
verdict(not hook.alerts[before:], f"before the feed died: {brief(hook.alerts[:before])}; in the 45 s after: {brief(hook.alerts[before:])}")
