"""A view gets no result for what was sealed before it was added, so none is waited for."""

import pytest

from comove import Feed
from support import LocalCluster, wait_for

START = 1_700_000_000


@pytest.mark.parametrize("line", ["home", "east"])
def test_finish_does_not_wait_for_a_view_that_is_added_while_its_line_is_open(tmp_path, line):
    with LocalCluster(tmp_path, "--window", 30, "--searchers", 1, "--site", "east") as cluster:
        with Feed(cluster.file, line, every_version=True) as feed:
            feed.send("A", 1, time_ns=START * 10**9)
            feed.heartbeat((START + 1) * 10**9)
            wait_for(lambda: cluster.get(f"/v1/results/{START + 1}")[0] == 200)
            cluster.file.write_text(cluster.file.read_text() + '\n[[views]]\nname = "later"\n')
            cluster.run("settings", "--apply")
            wait_for(lambda: cluster.get("/v1/range?view=later")[0] == 200)
