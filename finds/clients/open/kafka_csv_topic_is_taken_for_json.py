"""One JSON message at the start of a topic of CSV rows makes `feed --header ... --skip-bad-rows` skip every row. It runs on, stores nothing, and exits with 0.

Promise: J3, and kafka.md: a message that cannot be read is passed with --skip-bad-rows, and "the layout is chosen from the first message, so the next must be taken for that".
Trigger: the oldest message is a heartbeat such as {"type":"hello"}. Without the flag `feed` stops there. Later in the topic the same message is only skipped.
Cause: MessageReader::parse (src/clients/feeding/message_reader.cpp) settles on JSON. With the flag the stream counts bad rows and does not throw, so restart() and
the bound of 1,000 are never reached. The cursor does not move, so nothing is lost, but every run does the same.
With the argument "control" the heartbeat comes second.
"""
from clients_rig import *

cluster, topic = Cluster(), MockKafka()
start = time.time() - 3000
rows = [f"{start + n:.3f},APA,21.1,21.2" for n in range(2000)]
rows.insert(int(CONTROL), '{"type":"hello"}')
topic.write(0, rows)
feed = cluster.launch("feed", "feed", topic.url, "--header", "ts,symbol,bid,ask", "--skip-bad-rows", "--cluster", cluster.file)
time.sleep(6)
feed.terminate()
code, stored = feed.wait(30), len(cluster.run("export", "quotes").stdout.splitlines()) - 1
verdict(stored < 2000, f"exit {code}, and {stored} of 2000 rows are stored")
