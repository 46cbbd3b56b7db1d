"""Publishers know the cluster's id, and not that of a site's log."""

import comove
from comove import feed
from comove.cluster import Site


def test_a_line_at_a_site_asks_for_its_results_under_the_clusters_id(monkeypatch):
    asked = []
    monkeypatch.setattr(feed, "AwaitedResults", lambda cluster: asked.append(cluster.id))
    east = Site("east", ("nyse",), (comove.Address("127.0.0.1", 1),))
    comove.Feed(comove.Cluster(id="main", sites=(east,)), "nyse", every_version=True).close()
    assert asked == ["main"]
