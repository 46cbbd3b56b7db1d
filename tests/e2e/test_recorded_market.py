"""One-minute closes of US stocks, for which the graphs and largest cliques are known."""

import numpy as np
import pandas as pd
import pytest

from reference import Rules, Series, View, answers, read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import write_quotes

KNOWN = [
    (1644438600, 0.5, 2_258, 20),
    (1644505200, 0.7, 1_826, 12),
    (1644611400, 0.5, 116_912, 220),
]


@pytest.fixture
def closes(market_data):
    return market_data / "us_1min_2022" / "close_wide.csv.gz"


def replay_at(closes, version, threshold):
    flags = ["--step", 60, "--threshold", threshold, "--from", version, "--to", version, "--json"]
    (result,) = json_lines(comove("replay", closes, *flags).stdout)
    return result


@pytest.mark.parametrize("version, threshold, edges, largest", KNOWN)
def test_replay_gives_the_known_values(closes, version, threshold, edges, largest):
    result = replay_at(closes, version, threshold)
    assert (result["edges"], len(result["groups"][0]["members"])) == (edges, largest)


def test_the_file_runs_through_a_cluster_as_history(closes, tmp_path):
    version, threshold, edges, largest = KNOWN[2]
    with LocalCluster(tmp_path, "--step", 60, "--threshold", threshold) as cluster:
        cluster.spawn("feed", closes, "--live-from", version + 1)
        digest = replay_at(closes, version, threshold)["digest"]
        live = wait_for(lambda: (r := cluster.latest()) and r["digest"] == digest and r, 120)
        assert (live["edges"], len(live["groups"][0]["members"])) == (edges, largest)

        earlier = KNOWN[0][0] + live["version"] - version
        graph = cluster.run("export", "graph", "--version", earlier).stdout
        assert sum(line.startswith("e ") for line in graph.splitlines()) == KNOWN[0][2]


@pytest.fixture(scope="module")
def week(market_data, tmp_path_factory):
    """The reference's returns. A bar's close is known only at its end, which is its version."""
    prices = pd.read_csv(market_data / "us_1min_2022" / "close_wide.csv.gz", index_col=0)
    prices.index = pd.to_datetime(prices.index, utc=True).to_numpy("datetime64[s]").astype(int)
    path = write_quotes(tmp_path_factory.mktemp("week") / "quotes.csv", prices)
    return prices, read_returns(path, Rules(step=60, trading_time=True))


def replay_week(closes, *flags):
    output = comove("replay", closes, "--step", 60, "--trading-time", "--json", *flags).stdout
    return {result["version"]: result for result in json_lines(output)}


@pytest.mark.parametrize("flags, view", [([], View()), (["--market-neutral"], View(0.5, 1, True))])
def test_no_event_or_move_of_the_week_is_contradicted_by_the_prices(closes, week, flags, view):
    (prices, returns), results = week, replay_week(closes, *flags)
    events = [event for result in results.values() for event in result.get("events", [])]
    assert len(events) >= 3
    for event in events:
        [group] = (g for g in results[event["listed_at"]]["groups"] if g["id"] == event["id"])
        answers.check_event(returns, view, event, group)

    logs = 1e4 * np.log(prices.ffill().bfill())
    for version in [1644503700, *list(results)[400::50]]:
        first = Series(returns, version, view).places[0]
        change = logs.loc[:version - 60].iloc[-1] - logs.loc[:first - 120].iloc[-1]
        for group in results[version]["groups"]:
            assert group["return_bp"] == pytest.approx(change[group["members"]].mean(), 0.01, 1)


def test_the_opening_bell_raises_no_crowd(closes):
    results = replay_week(closes, "--emerging")
    raised = [version for version, result in results.items() if result.get("events")]
    assert raised == [1644607380]  # The afternoon of 11 February.
