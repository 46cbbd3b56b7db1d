"""After a restart, `feed kafka://` reads other fields than before. It stores other prices or symbols, drops messages that it would have stored, and exits with 0.

Promise: J3 (each message is stored once, or `feed` stops and names the offsets); G8 (a live window equals the file's).
Trigger: some messages have a further field that ranks higher, here a `mid` beside each trade's `price`, and the last message before a restart is one of them.
So it is with `symbol` beside `ticker`, `timestamp` beside `time` and `adj_close` beside `close`, or a field that the producer has added since.
Cause: the cursor does not keep the columns. MessageReader (src/clients/feeding/message_reader.cpp) chooses them anew from the last quote's message, where
the first run had chosen them from the first. Each partition chooses for itself, too. Nothing is deleted from the topic.
With the argument "control" the feed is not restarted.
"""
from clients_rig import *

cluster = Cluster()
broker = stand_in_broker()
start_ms = int(time.time() - 600) * 1000
trades = [{"ts": start_ms + n * 1000, "symbol": "APA", "price": 100 + n} | ({"mid": 100.5 + n} if n % 3 == 2 else {}) for n in range(12)]


def relay(messages):
    broker.write(*messages)
    feed = cluster.launch("feed", "feed", broker.url, "--cluster", cluster.file)
    wait(lambda: broker.empty_fetches > 5)
    time.sleep(1)
    feed.terminate()
    return feed.wait(30)


codes = [relay(part) for part in ([trades] if CONTROL else [trades[:3], trades[3:]])]
stored = [float(row.split(",")[2]) for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]
verdict(stored != [trade["price"] for trade in trades], f"the runs exited with {codes}; of the prices 100 to 111 the log has {stored}")
