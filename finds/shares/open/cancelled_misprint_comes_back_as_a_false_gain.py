"""A misprint that has cancelled comes back as a false gain, for good, when the price later comes near one of its wrong prices.

Promise: K5; the changelog's "Misprints cancel in gains ... after several wrong prices". The formula in spec/arithmetic.md has the same fault.
  0.8.0 is wrong here too, but at once: it never cancels these.
Trigger: RISE prints 100, 50, 120, 100, which cancels. It then truly rises to 120 in two steps. TWICE never moves: it prints 10, 160, 100 over 200 s,
  which cancels, and two minutes later 1, 100. With "control" both lack the first wrong prices.
Cause: the jumps inside an undone stretch stay undoable (MoveReader::follow). One that starts at a wrong price, such as 120 to 100, remembers the false
  sum of that moment, and undoing it puts that sum back. They should be dropped, or rebased, once an earlier jump is undone.
"""
from risk_rig import *

cluster, start = Cluster(), int(time.time()) - 2000
feed = client.Feed(str(cluster.file), every_version=True)
wrong = {} if "control" in sys.argv[2:] else {("RISE", 20): 50, ("RISE", 21): 120} | {("TWICE", t): 10 if t < 120 else 160 for t in range(20, 220)}
wrong["TWICE", 340] = 1


def play(seconds):
    for t in seconds:
        true = {"RISE": 100 if t < 250 else 109.5 if t == 250 else 120, "TWICE": 100, "OTHER": 100 + t % 2 / 100}
        feed.send_many(list(true), [wrong.get((s, t), round(p, 4)) for s, p in true.items()], times_ns=[(start + t) * 10**9 + 10**8] * 3)
    feed.heartbeat((start + t + 1) * 10**9)
    feed.flush()
    wait(lambda: cluster.ask("GET", "/v1/range")[1].get("last") == start + t + 1)


gains = lambda: {it["symbol"]: round(it["gain"]) for it in cluster.must("GET", f"/v1/pnl?from={start + 10}")["books"][0]["names"]}
play(range(10))
cluster.must("PUT", "/v1/books/alpha", {"positions": {"RISE": 1e6, "TWICE": 1e6}})
play(range(10, 240))
cancelled = gains()
play(range(240, 700))
last = gains()
verdict(abs(last["RISE"] - 2e5) > 3e4 or abs(last.get("TWICE", 0)) > 1e4,
        f"on 1,000,000 each, after the first corrections: {cancelled}; in the end, with RISE up 20% and TWICE unchanged: {last}")
