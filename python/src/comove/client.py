"""What Books, Rules and Views have in common."""

import contextlib
import os
import time
import weakref
from collections.abc import Iterator

from comove.cluster import Cluster, as_cluster
from comove.publishers import Publishers

MAX_IDLE_S = 10
"""Well before a publisher hangs up."""


class Client:
    """Keeps its connections between calls, and so stays with a publisher that answers. Any thread
    may call it."""

    def __init__(self, cluster: Cluster | str | os.PathLike[str]) -> None:
        self._cluster = as_cluster(cluster)
        self._idle: list[tuple[Publishers, int, float]] = []
        weakref.finalize(self, _close_all, self._idle)

    def __reduce__(self) -> tuple[type["Client"], tuple[Cluster]]:
        return type(self), (self._cluster,)

    @contextlib.contextmanager
    def _publishers(self) -> Iterator[Publishers]:
        try:
            publishers, process, since = self._idle.pop()
            if process != os.getpid() or time.monotonic() - since > MAX_IDLE_S:
                publishers.close()
        except IndexError:
            publishers = Publishers(self._cluster)
        try:
            yield publishers
        except BaseException:
            publishers.close()  # An answer may still be on its way.
            raise
        finally:
            self._idle.append((publishers, os.getpid(), time.monotonic()))


def _close_all(idle: list[tuple[Publishers, int, float]]) -> None:
    for publishers, _, _ in idle:
        publishers.close()
