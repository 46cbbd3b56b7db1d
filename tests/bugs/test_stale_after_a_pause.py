"""A list view's stream takes `no quorum` back only with its next result."""

import time

from operations.test_private_views import LEASE_S, drain, newest, read_until
from support.bugs import known_bug, promised
from support.cluster import frozen
from support.made_market import names_of, noise, prices_of, write_quotes
from support.planned import PlannedCluster
from support.users import open_stream, publishers, user

STEP = 86_400


@known_bug("of a stream that stays stale", always=False)
def test_a_stream_is_live_again_once_the_log_is(tmp_path):
    now = int(time.time())
    prices = prices_of(noise(40, 5)).set_axis(range(now - 39 * STEP, now + 1, STEP))
    with PlannedCluster(tmp_path / "cluster", "--step", STEP) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "days.csv", prices))
        ann = user(cluster, "ann")
        ann("PUT", "/v1/views/own", {"symbols": names_of(5)})
        newest(ann, "own")
        with open_stream(cluster, publishers(cluster)[0], ann.token, "?view=own") as stream:
            with frozen(cluster.nodes("gateway")):
                read_until(stream, lambda read: b'"no quorum"' in read)
            newest(ann, "own")
            time.sleep(LEASE_S)
            with promised():
                assert b'"result"' in drain(stream)
