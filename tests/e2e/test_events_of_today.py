"""A day's events are asked for before that day is over."""

import json

from support import LocalCluster, wait_for
from support.made_market import START, link, noise, prices_of, write_quotes

DAY, NIGHT = 300, 1000


def test_events_may_be_asked_for_beyond_the_newest_result(tmp_path):
    returns = noise(3 * DAY, 60)
    link(returns, slice(0, 20), 0.95, until=2 * DAY)
    link(returns, slice(30, 50), 0.95, since=2 * DAY + 50)
    prices = prices_of(returns)
    prices.index = [START + row + row // DAY * NIGHT for row in range(len(prices))]
    morning, newest = prices.index[2 * DAY], prices.index[-1] + 1
    flags = "--searchers 1 --trading-time --window 60 --min-moves 10".split()
    with LocalCluster(tmp_path / "data", *flags) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices))
        wait_for(lambda: cluster.get(f"/v1/results/{newest}")[0] == 200)

        def events(last):
            status, body = cluster.get(f"/v1/events?from={morning}&to={last}")
            assert status == 200
            return [(event["kind"], event["version"]) for event in json.loads(body)["events"]]

        so_far = events(newest)
        assert "formed" in dict(so_far)
        assert events(newest + 1) == so_far
