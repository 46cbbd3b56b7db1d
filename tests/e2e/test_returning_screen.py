"""A screen that returns after its results have left the publisher."""

import asyncio
import json

import websockets

from support import LocalCluster, wait_for
from support.made_market import START, noise, prices_of, write_quotes


def test_a_screen_that_returns_late_hears_of_the_graph_that_it_was_waiting_for(tmp_path):
    path = write_quotes(tmp_path / "q.csv", prices_of(noise(200, 5)))

    async def first_message(url):
        async with websockets.connect(url) as stream:
            return json.loads(await stream.recv())

    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.run("feed", path)
        last = START + 200
        wait_for(lambda: json.loads(cluster.get("/v1/latest")[1]).get("last_version") == last)
        query = f"groups_first=true&after={START + 50}&graphs_after={START + 49}"
        message = asyncio.run(first_message(f"ws://127.0.0.1:{cluster.port}/v1/stream?{query}"))
        assert message == {"type": "graph", "version": START + 50, "not_kept": True}
