"""A line that asks for every version's result ends well only if it gets them."""

import pytest

from comove import Error, Feed, publishers
from support import wait_for
from support.nodes import NodeCluster

START = 1_700_000_000


def test_finish_names_the_versions_that_have_no_result(tmp_path, monkeypatch):
    with NodeCluster(tmp_path, "window = 30") as cluster:
        cluster.stop_nodes("judge-1")
        feed = Feed(cluster.file, every_version=True)
        times = [(START + n) * 10**9 for n in range(100)]
        feed.send_many(["A"] * 100, range(1, 101), times_ns=times)
        feed.flush()
        wait_for(lambda: cluster.get("/v1/range")[0] == 200)
        monkeypatch.setattr(publishers, "PATIENCE_S", 6)
        with pytest.raises(Error, match=f"versions {START + 1} to {START + 100} have none"):
            feed.finish()
