"""A move with a long overlap and a large backlog, with kills: every quote once."""
from connectors_rig import *
cluster, kafka = Cluster(), MockKafka(2)
start_ms = int(time.time() - 900) * 1000
N = 80000
parts = [[], []]
for n in range(N):
    venue = "XY"[n % 2]
    parts[n >= {"X": 30000, "Y": 4000}[venue]].append(json.dumps({"ts": start_ms + 10 * n, "symbol": "APA", "venue": venue, "bid": 100 + n / 1000, "ask": 101 + n / 1000}, separators=(",", ":")))
for number, values in enumerate(parts):
    kafka.write(number, values[:45000])
total = sum(len(v[:45000]) for v in parts)
codes = []
for wait, kill in (0.4, 1), (0.7, 0), (1.0, 1), (5, 0), (2, 0):
    feed = cluster.launch("feed", "feed", kafka.url, "--cluster", cluster.file, "--skip-lost")
    within(wait, lambda: feed.poll() is not None)
    feed.kill() if kill else feed.terminate()
    codes.append(feed.wait(30))
stored = cluster.run("export", "quotes", check=False).stdout.splitlines()[1:]
verdict(not len(stored) == len(set(stored)) == total, f"{codes}; {len(stored)} stored, {len(set(stored))} distinct, of {total}; {cluster.log('feed').splitlines()[-2:]}")
