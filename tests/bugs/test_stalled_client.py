"""A publisher can mark a result only as it writes it."""

import asyncio
import json
import time

import websockets

from support import LocalCluster, wait_for
from support.bugs import known_bug, promised


@known_bug("of bare clients that stall", always=False)
def test_a_bare_client_that_stalls_reads_no_old_result_as_fresh(tmp_path):
    async def age_of_first_fresh_result(url):
        async with websockets.connect(url) as stream:
            await asyncio.sleep(5)
            while (message := json.loads(await stream.recv())).get("late", True):
                pass
            return time.time() - message["version"]

    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.spawn("gen", "--profile", "small", "--history", 0)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        age = asyncio.run(age_of_first_fresh_result(f"ws://127.0.0.1:{cluster.port}/v1/stream"))
        with promised():
            assert age <= 2
