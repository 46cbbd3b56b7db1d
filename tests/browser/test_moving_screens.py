"""All three of our clients leave a publisher that is slow, and miss nothing."""

import os
import sys
import time

from operations.test_lasting_subscribers import Subscriber
from operations.test_zones import ZonedCluster
from support import json_lines, wait_for
from support.cluster import frozen
from support.python_client import install_python_client
from support.small_market import start_feed

SUBSCRIBE = """
import asyncio, json, sys, comove
async def listen(number):
    async for message in comove.subscribe_async(sys.argv[1], "default"):
        version = getattr(message, "version", 0)
        print(json.dumps({"for": number, "version": version}), flush=True)
async def main():
    await asyncio.gather(*map(listen, range(10)))
asyncio.run(main())
"""


def is_unbroken(versions):
    return versions == list(range(versions[0], versions[-1] + 1))


def test_every_client_leaves_a_starved_publisher(tmp_path, page, request):
    site = install_python_client(tmp_path)
    with ZonedCluster(tmp_path) as cluster:
        start_feed(cluster)
        cluster.run("status", "--expect", "ready", "--wait", 60)
        wait_for(lambda: all(node["version"] > time.time() - 2
                             for node in cluster.nodes("publisher")))
        slow = cluster.nodes("publisher")[0]

        def screens():
            return [int(node["detail"].split()[0]) for node in cluster.nodes("publisher")]

        page.driver.get("http://{host}:{http_port}/".format(**slow))
        wait_for(lambda: page.state() == "live")
        frames = page.record_frames()
        python = Subscriber(request, tmp_path / "python",
                            [sys.executable, "-c", SUBSCRIBE, cluster.file],
                            os.environ | {"PYTHONPATH": str(site)})
        record = tmp_path / "record"
        cluster.spawn("screens", "--screens", 6, "--links", 2, "--seconds", 600, "--record", record)
        wait_for(lambda: sum(screens()) == 2 * (1 + 10 + 6))
        assert screens()[0] > 0

        def is_left():
            for _ in range(5):
                with frozen([slow]):
                    time.sleep(0.3)
                time.sleep(0.07)
            return screens()[0] == 0

        wait_for(is_left)
        wait_for(lambda: screens() == [0, 17, 17])
        page.await_versions(2)
        python.await_result(9)

        assert is_unbroken([frame["version"] for frame in frames()])
        shown = json_lines(python.out.read_text().rpartition("\n")[0])
        for number in range(10):
            assert is_unbroken([each["version"] for each in shown if each["for"] == number])
        lines = json_lines(record.read_text().rpartition("\n")[0])
        for number in range(6):
            assert is_unbroken(sorted({line["version"] for line in lines
                                       if line["screen"] == number and line["type"] == "result"}))
        assert any(line.get("message", {}).get("type") == "move" for line in lines)
