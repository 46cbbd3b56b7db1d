"""A stock that trades every four minutes is still called unmatched between its trades, while its gains count.

Promise: K2; the changelog's "A stock that trades seldom, or stands still, is no longer called unmatched". 0.8.0 has it too.
Trigger: THIN has had no quote for longer than the reach (this rig has a window of 30 steps; with the default of 300 it takes about six minutes). With "control" it trades every minute.
Cause: ListedSymbols reads the log's table of symbols, which forgets an instrument after the reach. The prices that are kept for gaps are not asked.
"""
from risk_rig import *

cluster, start = Cluster(), int(time.time()) - 2000
feed, every = client.Feed(str(cluster.file), every_version=True), 60 if "control" in sys.argv[2:] else 240


def play(seconds):
    for t in seconds:
        prices = {"OTHER": 100 + t % 2 / 100} | ({"THIN": 100 + t / 100} if t % every == 0 else {})
        feed.send_many(list(prices), list(prices.values()), times_ns=[(start + t) * 10**9 + 10**8] * len(prices))
    feed.heartbeat((start + t + 1) * 10**9)
    feed.flush()
    wait(lambda: cluster.ask("GET", "/v1/range")[1].get("last") == start + t + 1)


play(range(10))
cluster.must("PUT", "/v1/books/alpha", {"positions": {"THIN": 1e6}})
play(range(10, 700))
time.sleep(5)
unmatched, gain = cluster.must("GET", "/v1/books/alpha")["unmatched"], cluster.must("GET", f"/v1/pnl?from={start + 10}")["books"][0]["gain"]
verdict(unmatched["size"], f"THIN has gained {gain}, and the book's unmatched are {unmatched}")
