"""Publishes two made-up sectors: five minutes of history, then five live seconds.

Usage: python3 publish.py CLUSTER_FILE
"""

import random
import sys
import time

import comove

SECTORS = [["APA", "COP", "CVX", "XOM"], ["BAC", "C", "JPM"]]
prices = {symbol: 100.0 for sector in SECTORS for symbol in sector}


def send_second(feed: comove.Feed, time_ns: int) -> None:
    for sector in SECTORS:
        common_move = random.gauss(0, 0.05)
        for symbol in sector:
            prices[symbol] += common_move + random.gauss(0, 0.02)
            feed.send(symbol, prices[symbol] - 0.01, prices[symbol] + 0.01, time_ns=time_ns)


with comove.Feed(sys.argv[1], line="example", history=True) as feed:
    now_ns = time.time_ns()
    for seconds_ago in range(300, 0, -1):
        send_second(feed, now_ns - seconds_ago * 10**9)
    feed.go_live()
    for _ in range(5):
        send_second(feed, time.time_ns())
        time.sleep(1)
print(feed.totals())
