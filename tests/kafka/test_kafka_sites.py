"""A topic whose lines belong to a site."""

import json

from relays import quote, relay

from support.cluster import frozen
from support.planned import PlannedCluster


def test_it_starts_while_the_main_log_is_away(tmp_path, kafka):
    topic = kafka.topic(name="east")
    topic.write(quote(1), "bad")
    with PlannedCluster(tmp_path, "--site", "east", "--searchers", 1) as cluster:
        main = [node for node in cluster.nodes("gateway") if node["name"].startswith("gateway")]
        with frozen(main):
            totals, errors = relay(cluster, topic.url).communicate(timeout=120)
        assert "offset 1: " in errors and json.loads(totals)["acked"] == 1
