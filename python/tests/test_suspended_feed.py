"""A feed that wakes with its machine does not vouch for the time that it slept."""

import time
from pathlib import Path

import pytest

from comove import Feed
from comove.pulse import Pulse
from support import wait_for
from support.nodes import NodeCluster

ASLEEP_S = 10**9


def test_a_suspend_counts_as_a_pause(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    held_at = [0.0]
    clock = time.clock_gettime
    monkeypatch.setattr(Pulse, "note_held", lambda _, now: held_at.append(now))
    with NodeCluster(tmp_path, "window = 30", gateway=1) as cluster, Feed(cluster.file) as feed:
        feed.flush()
        monkeypatch.setattr(time, "clock_gettime",
                            lambda which: clock(which) + ASLEEP_S * (which == time.CLOCK_BOOTTIME))
        wait_for(lambda: max(held_at) > ASLEEP_S)
