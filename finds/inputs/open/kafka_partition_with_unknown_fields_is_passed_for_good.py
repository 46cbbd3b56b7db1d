"""A partition whose messages all name their prices otherwise is passed for good, so the flags that the warning asks for then store nothing. Exit 0.

Promise J3, and the code's own rule: "Until a message has given a quote the flags may be wrong". 0.8.0 kept the offset and stored them in the second run, so e7909908 caused it.
Trigger: partition 0 has bid/ask, partition 1 (another producer) kauf/verk. No --skip-bad-rows. The warning says "give --bid-column and --ask-column", and the user does.
Cause: PartitionRelay::may_move() takes another partition's quote for proof that a partition with no rows has only heartbeats. These have a time, a symbol and numbers.
With "control" the first run is left out.
"""
from connectors_rig import *

cluster, kafka = Cluster(), MockKafka(2)
start_ms = int(time.time() - 60) * 1000
kafka.write(1, [json.dumps({"ts": start_ms + 100 * n, "symbol": "SAP", "kauf": 50 + n, "verk": 51 + n}) for n in range(5)])
runs = [["--bid-column", "kauf", "--ask-column", "verk"]]
if not CONTROL:
    kafka.write(0, [json.dumps({"ts": start_ms + 100 * n, "symbol": "APA", "bid": 100 + n, "ask": 101 + n}) for n in range(5)])
    runs.insert(0, [])
for flags in runs:
    feed = cluster.launch("feed", "feed", kafka.url, "--cluster", cluster.file, *flags)
    within(4, lambda: feed.poll() is not None)
    feed.terminate()
    code = feed.wait(30)
stored = cluster.run("export", "quotes", check=False).stdout.count(",SAP,")
verdict(stored != 5 and code == 0, f"with the right flags, {stored} of partition 1's 5 quotes are stored; exit {code}")
