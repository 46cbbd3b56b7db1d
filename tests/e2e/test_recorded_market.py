"""One-minute closes of US stocks, for which the graphs and largest cliques are known."""

import json
import time
from itertools import permutations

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
        digest = replay_at(closes, version, threshold)["digest"]
        # The feed moves that version to this minute's start, and it is the latest until the next.
        wait_for(lambda: 2 <= time.time() % 60 < 30)
        cluster.spawn("feed", closes, "--live-from", version + 1)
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
        answers.check_newest_steps(returns, view, event, group)

    known = prices.ffill().bfill()
    for version in [1644503700, *list(results)[400::50]]:
        first = Series(returns, version, view).places[0]
        change = 1e4 * (known.loc[:version - 60].iloc[-1] / known.loc[:first - 120].iloc[-1] - 1)
        for group in results[version]["groups"]:
            assert group["return_bp"] == pytest.approx(change[group["members"]].median(), abs=0.05)


def test_a_split_overnight_does_not_set_the_move_of_the_energy_group(closes, tmp_path):
    table = pd.read_csv(closes, index_col=0)
    table.loc[pd.to_datetime(table.index, utc=True) >= "2022-02-10", "XOM"] /= 2
    table.to_csv(split := tmp_path / "split.csv")

    def move(path, *flags, version=1644505200):
        span = "--from", version, "--to", version
        groups = replay_week(path, "--threshold", 0.7, *span, *flags)[version]["groups"]
        [energy] = (group for group in groups if "XOM" in group["members"])
        return energy["return_bp"]

    true = move(closes)
    assert 60 < true < 110
    assert move(split) == pytest.approx(true, abs=10)
    (splits := tmp_path / "splits.csv").write_text("symbol,date,ratio\nXOM,2022-02-10,2:1\n")
    assert move(split, "--splits", splits) == pytest.approx(true, abs=0.05)


def test_the_path_of_a_collapse_ends_at_its_true_fall(closes, tmp_path):
    version, names = 1644590040, ["AERI", "PRQR", "SRRK"]
    prices = pd.read_csv(closes, index_col=0, parse_dates=True)[names]
    prices.to_csv(path := tmp_path / "closes.csv")
    url, settings = f"/v1/results/{version}", ["--step", 60, "--trading-time", "--threshold", 0.3]
    with LocalCluster(tmp_path / "data", "--searchers", 1, *settings) as cluster:
        cluster.run("feed", path)
        wait_for(lambda: cluster.get(url)[0] == 200)
        [group] = json.loads(cluster.get(url)[1])["groups"]
        detail = json.loads(cluster.get(f"{url}/groups/{group['id']}")[1])
    bars = pd.to_datetime([detail["times"][0] - 60, version - 60], unit="s", utc=True)
    first, last = prices.ffill().asof(bars).to_numpy()
    moves = [path[-1] for path in detail["paths_bp"]]
    assert detail["shown"] == names and -7500 < moves[1] < -7300
    assert moves == pytest.approx(1e4 * (last / first - 1), abs=0.05)
    assert group["return_bp"] == sorted(moves)[1]


def test_another_seed_gives_the_same_events(closes):
    def changes(seed):
        results = replay_week(closes, "--seed", seed)
        listed = {(v, g["id"]): set(g["members"]) for v, r in results.items() for g in r["groups"]}
        return [
            (step, event["kind"], listed[event["listed_at"], event["id"]])
            for step, result in enumerate(results.values())
            for event in result.get("events", [])
            if event["kind"] != "grew"
        ]

    def is_among(change, others):
        step, kind, members = change
        return any(
            k == kind and abs(s - step) <= 30 and 2 * len(m & members) > min(len(m), len(members))
            for s, k, m in others
        )

    runs = [changes(seed) for seed in (1, 2, 3)]
    shared = [is_among(change, b) for a, b in permutations(runs, 2) for change in a]
    assert min(map(len, runs)) >= 3 and sum(shared) >= 0.9 * len(shared)


@pytest.mark.parametrize("seed", [1, 3])
def test_the_opening_bell_raises_no_crowd(closes, seed):
    results = replay_week(closes, "--emerging", "--seed", seed)
    raised = [version for version, result in results.items() if result.get("events")]
    assert raised == [1644607380]  # The afternoon of 11 February.
