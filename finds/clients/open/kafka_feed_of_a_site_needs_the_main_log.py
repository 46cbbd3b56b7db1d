"""A Kafka feed whose lines belong to a site cannot start while the main log is down. It stores nothing, and gives up after 30 s. A file's feed goes on.

Promise: Z8 (sites.md: "The main log is down: sites go on acknowledging"; "A producer needs no change, since its line's name decides").
Trigger: the topic `east` gives the line east-0, which the site east stores. The feed has no --line, and starts while the main log is away.
Cause: feed() (src/cli/feed.cpp) reads the head of the log of send.line_name(), which is "default", and not that of the partitions' lines.
With the argument "control" it is given --line east, which names the very same lines.
"""
from clients_rig import *

cluster = Cluster("--site", "east")
cluster.market()
topic = MockKafka(1, "east")
cluster.kill(*cluster.gateways)
topic.write(0, [json.dumps({"ts": time.time_ns(), "symbol": "APA", "bid": 21, "ask": 21})])
feed = cluster.launch("kafka", "feed", topic.url, "--cluster", cluster.file, *["--line", "east"] * CONTROL)
if not within(35, lambda: feed.poll() is not None):
    feed.terminate()
feed.wait(30)
verdict("1 of 1 quotes acknowledged" not in cluster.log("kafka"), f"exit {feed.returncode}: {cluster.log('kafka').strip().splitlines()[-1]}")
