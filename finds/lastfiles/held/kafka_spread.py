"""A symbol that is truly spread is refused even with --skip-lost, and no one-venue price is stored."""
from connectors_rig import *
cluster, kafka = Cluster(), MockKafka(2)
start_ms = int(time.time() - 4000) * 1000
for p, venue in enumerate("XY"):
    kafka.write(p, [json.dumps({"ts": start_ms + 200 * n + 100 * p, "symbol": "APA", "venue": venue, "bid": 100 + p, "ask": 102 + p}) for n in range(15000)])
codes = []
for _ in range(2):
    feed = cluster.launch("feed", "feed", kafka.url, "--cluster", cluster.file, "--skip-lost")
    within(4, lambda: feed.poll() is not None)
    feed.terminate()
    codes.append(feed.wait(30))
stored = cluster.run("export", "quotes", check=False).stdout.splitlines()[1:]
verdict(len(stored) > 1 or 0 in codes, f"{codes}; {len(stored)} stored; {cluster.log('feed').splitlines()[-1]}")
