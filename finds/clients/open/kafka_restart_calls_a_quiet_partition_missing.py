"""After a restart of `feed kafka://`, a partition that is read to its end is named in `missing_lines` of every result, until its next quote. Nothing is missing.

Promise: J4 (windows wait for a backlog, not for an empty partition); S2, S3 (a dead line is missing; one that runs without quotes is silent).
Trigger: one partition is quiet, as with thin names or another market's hours, and the feed is started again. With --twin (the argument "twin") any restart of
all twins does it. Without, the partition's last quote must have come as a backlog, in an earlier run. Screens then mark every result as incomplete.
Cause (not traced to a line): the new run goes live and says that it is idle, but the line keeps its old quote's time, so its lag in `status` is that quote's age.
With the argument "control" the last restart is left out.
"""
import confluent_kafka
from clients_rig import *

cluster, topic, draw = Cluster(), MockKafka(2), random.Random(1)
producer = confluent_kafka.Producer({"bootstrap.servers": topic.address, "linger.ms": 5, "log_level": 0})


def quote(symbol, partition):
    price = round(100 + draw.random(), 3)
    producer.produce("quotes", json.dumps({"ts": time.time_ns(), "symbol": symbol, "bid": price, "ask": price}), partition=partition)
    producer.flush()


def play():
    while True:
        quote("BUSY", 0)
        time.sleep(0.1)


threading.Thread(target=play, daemon=True).start()


def start():
    return cluster.launch("feed", "feed", topic.url, "--cluster", cluster.file, *["--twin", "a"] * ("twin" in sys.argv[2:]))


def stop(feed):
    feed.terminate()
    feed.wait(30)


feed = start()
time.sleep(5)
quote("THIN", 1)
time.sleep(8)
if "twin" not in sys.argv[2:]:
    stop(feed)
    quote("THIN", 1)
    time.sleep(3)
    feed = start()
    time.sleep(12)
if not CONTROL:
    stop(feed)
    feed = start()
time.sleep(35)
assert feed.poll() is None
missing = [result["missing_lines"] for result in cluster.must("GET", "/v1/results")["results"]]
verdict(missing and all(missing), f"35 s later, the last results have the missing lines {missing}")
