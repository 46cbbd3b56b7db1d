"""A partition with unknown fields is still passed for good if its prices are whole (yen, cents) and its symbol's field is unusual. Exit 0.

Promise J3. 0.8.0 kept the offset; e7909908 caused it, and 006ec1a0 mends only a part.
Trigger: partition 1 has {"ts", "code": "7203", "kai": 2850, "uri": 2851}. The second run has the right flags, and stores nothing.
Cause: may_be_quote() in message_reader.cpp asks for a usual symbol's heading or a fraction.
With "control" the first run is left out.
"""
from connectors_rig import *

cluster, kafka = Cluster(), MockKafka(2)
start_ms = int(time.time() - 60) * 1000
kafka.write(1, [json.dumps({"ts": start_ms + 100 * n, "code": "7203", "kai": 2850 + n, "uri": 2851 + n}) for n in range(5)])
runs = [["--symbol-column", "code", "--bid-column", "kai", "--ask-column", "uri"]]
if not CONTROL:
    kafka.write(0, [json.dumps({"ts": start_ms + 100 * n, "symbol": "APA", "bid": 100 + n, "ask": 101 + n}) for n in range(5)])
    runs.insert(0, [])
for flags in runs:
    feed = cluster.launch("feed", "feed", kafka.url, "--cluster", cluster.file, *flags)
    within(4, lambda: feed.poll() is not None)
    feed.terminate()
    code = feed.wait(30)
stored = cluster.run("export", "quotes", check=False).stdout.count(",7203,")
verdict(stored != 5 and code == 0, f"with the right flags, {stored} of partition 1's 5 quotes are stored; exit {code}")
