"""When partitions are added to a topic that IS keyed by symbol, the feed stops for good: --skip-lost, the manual's remedy, is refused too.

Promise J4 ("new ones are found") and kafka.md ("If it has moved for good, give --skip-lost"). 0.8.0 went on, so e7909908 caused it.
Trigger: one producer for each venue. They learn of the new partition at different moments (Kafka's clients refresh every five minutes), or their
clocks differ, so the symbol's first row in the new partition is older than its last in the old one. After that all its rows are in the new one.
Cause: SpreadCheck::compare() accepts a move only if later.first >= earlier.last, whatever the flags. Every restart meets the same rows, and no quote of
ANY symbol is stored any more. The message says "key the topic by symbol", which it is.
The same stops an upgrade if such rows, which 0.8.0 has stored long ago, lie only in the lead-in: is_old excuses a move, but no overlap.
With "control" both producers move at the same moment.
"""
from connectors_rig import *

cluster, kafka = Cluster(), MockKafka(2)
start_ms = int(time.time() - 60) * 1000
moves_at = {"X": 10 if CONTROL else 14, "Y": 10}
parts = [[], []]
for n in range(40):
    venue = "XY"[n % 2]
    parts[n >= moves_at[venue]].append(json.dumps({"ts": start_ms + 100 * n, "symbol": "APA", "venue": venue, "bid": 100 + n / 100, "ask": 101 + n / 100}))
for number, values in enumerate(parts):
    kafka.write(number, values)
codes = []
for _ in range(3):
    feed = cluster.launch("feed", "feed", kafka.url, "--cluster", cluster.file, "--skip-lost")
    within(3, lambda: feed.poll() is not None)
    feed.terminate()
    codes.append(feed.wait(30))
stored = cluster.run("export", "quotes", check=False).stdout.splitlines()[1:]
verdict(codes[-1] != 0, f"three runs with --skip-lost exit with {codes}; {len(stored)} of 40 stored; {cluster.log('feed').splitlines()[-1]}")
