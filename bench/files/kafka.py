"""Times `comove feed` on a backlog of JSON messages in librdkafka's mock cluster, on two cores.

Usage: python3 bench/files/kafka.py [PARTITIONS]
"""

import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests"))
from support.kafka import MockKafka  # type: ignore[import]  # noqa: E402
from support.nodes import NodeCluster  # type: ignore[import]  # noqa: E402

EACH = 55_000
"""The mock keeps no more of a partition."""
START = 1_700_000_000
SECONDS = 6
INSTRUMENTS = 4000
RUN_S = 4


def messages(partition: int, partitions: int) -> list[str]:
    names = range(partition, INSTRUMENTS, partitions)
    quoted = random.Random(partition).choices(names, [1 / (name + 1) for name in names], k=EACH)
    return [json.dumps({"ts": START * 10**9 + place * SECONDS * 10**9 // EACH, "symbol": f"S{name}",
                        "bid": (5000 + place % 7) / 100, "ask": (5010 + place % 5) / 100},
                       separators=(",", ":"))
            for place, name in enumerate(quoted, 1)]


def time_feed(url: str) -> None:
    with tempfile.TemporaryDirectory() as folder, NodeCluster(Path(folder)) as cluster:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[-3::2] or cores)
        began = time.monotonic()
        feed = cluster.spawn("feed", url, "--json")
        os.sched_setaffinity(0, cores)
        time.sleep(RUN_S)
        feed.terminate()
        totals, usage = json.load(feed.stdout), os.wait4(feed.pid, 0)[2]
        seconds, count = time.monotonic() - began, totals["acked"]
        assert len(cluster.stored()) == count, totals
        print(f"{count / seconds:,.0f} messages a second, "
              f"{(usage.ru_utime + usage.ru_stime) / count * 1e6:.2f} us of processor time each")


def main(partitions: int = 60) -> None:
    with MockKafka(brokers=3) as kafka:
        topic = kafka.topic(partitions)
        for partition in range(partitions):
            topic.write(*messages(partition, partitions), partition=partition)
        for _ in range(3):
            time_feed(topic.url)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
