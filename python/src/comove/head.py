"""Where a log stands, as its leader tells any producer that connects."""

import asyncio
import threading

from comove.archive_pb2 import Head
from comove.cluster import Cluster
from comove.feed_pb2 import FeedMessage, Leadership
from comove.leader_link import LeaderLink
from comove.link import Link
from comove.loop import Loop

PATIENCE_S = 2


class _Asker:
    def __init__(self, cluster: Cluster) -> None:
        self.head = Head()
        self._cluster = cluster
        self._answered = asyncio.Event()

    def run(self) -> None:
        with asyncio.Runner(loop_factory=Loop) as runner:
            runner.run(self._ask())

    async def _ask(self) -> None:
        tasks = [asyncio.create_task(LeaderLink(self._cluster, self).run()),
                 asyncio.create_task(self._answered.wait())]
        await asyncio.wait(tasks, timeout=PATIENCE_S, return_when=asyncio.FIRST_COMPLETED)

    def on_way(self, link: Link, leadership: Leadership) -> None:
        self.head = leadership.head
        self._answered.set()

    def on_way_closed(self, link: Link) -> None:
        pass

    def on_message(self, link: Link, message: FeedMessage) -> None:
        pass

    def on_lost(self, reason: str, denied: bool) -> None:
        pass


def ask_for_head(cluster: Cluster) -> Head:
    """An empty one if no leader answers soon. The caller's thread may have an event loop."""
    asker = _Asker(cluster)
    thread = threading.Thread(target=asker.run, name="comove head", daemon=True)
    thread.start()
    thread.join()
    return asker.head
