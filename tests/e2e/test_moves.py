"""Moves, charts and correlations are those of the prices, across halts, nights and twin series."""

import io
import json

import numpy as np
import pandas as pd
import pytest

from reference import Rules, Series, View, Window, answers, read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

SECTOR = names_of(12)


def replay(path, *flags):
    results = json_lines(comove("replay", path, "--json", *flags).stdout)
    return {result["version"] - START: result for result in results}


def move_bp(prices, members, first, last):
    """Between two versions, straight from the table."""
    known = prices[members].ffill()
    return 1e4 * (known.loc[START + last - 1] / known.loc[START + first - 1] - 1).median()


def halted(steps, since, until):
    """A sector stops trading, and comes back 8% lower."""
    returns = noise(steps, 40)
    link(returns, slice(0, 12), 0.8)
    prices = prices_of(returns)
    prices.iloc[until:, :12] *= 0.92
    prices.iloc[since:until, :12] = np.nan
    return prices


def overnight(future=False):
    """Two sessions of 400 s, 1,000 s apart. A sector opens the second one 3% higher."""
    returns = noise(1800, 60)
    link(returns, slice(0, 12), 0.8)
    prices = prices_of(returns)
    prices.iloc[1400:, :12] *= 1.03
    prices.iloc[400:1400, :-1 if future else None] = np.nan
    return prices


# In the second, the sector is gone for so long that its instruments are forgotten.
@pytest.mark.parametrize("since, until", [(200, 230), (100, 500)])
def test_a_move_includes_a_halt_and_a_correlation_does_not(tmp_path, since, until):
    prices = halted(until + 80, since, until)
    path, last = write_quotes(tmp_path / "q.csv", prices), until + 80
    result = replay(path)[last]
    [group] = result["groups"]
    assert group["members"] == SECTOR and "rests_on" not in group
    assert group["return_bp"] == pytest.approx(move_bp(prices, SECTOR, last - 300, last), abs=0.05)
    assert group["return_bp"] < -750
    Window(read_returns(path), START + last).check(result)


@pytest.mark.parametrize("future", [False, True])
def test_in_trading_time_a_night_is_in_the_move_and_not_in_the_window(tmp_path, future):
    prices = overnight(future)
    path = write_quotes(tmp_path / "q.csv", prices)
    results = replay(path, "--trading-time")
    # The first quotes of the morning start no return, so their version takes no place.
    for version, places_today in (1401, 0), (1402, 1), (1500, 99):
        [group] = results[version]["groups"]
        assert group["members"] == SECTOR and not results[version]["warming_up"]
        true = move_bp(prices, SECTOR, 100 + places_today, version)
        assert group["return_bp"] == pytest.approx(true, abs=0.05)
    assert not any(result.get("events") for result in results.values())
    if future:
        assert "counts as closed" in results[900]["notice"]
        assert results[900]["digest"] == results[400]["digest"]
    returns = read_returns(path, Rules(trading_time=True))
    for version in list(results)[::37]:
        Window(returns, START + version).check(results[version])


@pytest.mark.parametrize("factor", [0.5, 2, 0.1])
def test_a_proposed_table_undoes_a_split_over_a_night(tmp_path, factor):
    prices = overnight()[SECTOR[:3]]
    split = prices.copy()
    split.iloc[1400:, 0] *= factor
    split.dropna().to_csv(path := tmp_path / "q.csv", index_label="time", float_format="%.6f")
    named = comove("read", path).stderr
    assert f'"{SECTOR[0]}" jumps from' in named and "splits propose" in named
    (table := tmp_path / "splits.csv").write_text(comove("splits", "propose", path).stdout)
    read = pd.read_csv(io.StringIO(comove("read", path, "--splits", table).stdout))
    assert np.allclose(read[read.symbol == SECTOR[0]].bid, prices[SECTOR[0]].dropna() * factor)


@pytest.mark.parametrize("factor", [0.5, 0.02, 10])
def test_one_split_or_collapse_in_a_live_feed_does_not_set_the_move(tmp_path, factor):
    prices = overnight()
    prices.iloc[1400:, 0] *= factor
    path, url = write_quotes(tmp_path / "q.csv", prices), f"/v1/results/{START + 1500}"
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--trading-time") as cluster:
        cluster.run("feed", path)
        wait_for(lambda: cluster.get(url)[0] == 200)
        [group] = json.loads(cluster.get(url)[1])["groups"]
        detail = json.loads(cluster.get(f"{url}/groups/{group['id']}")[1])
        table = pd.read_csv(io.StringIO(cluster.get(f"{url}?format=csv")[1]))
    assert group["members"] == SECTOR and 200 < group["return_bp"] < 400
    true = move_bp(prices, SECTOR, 199, 1500)
    shown = [group["return_bp"], detail["mean_path_bp"][-1], *table.return_bp]
    assert shown == pytest.approx([true] * (2 + len(SECTOR)), abs=0.05)
    own = [move_bp(prices, [name], 199, 1500) for name in detail["shown"]]
    assert [path[-1] for path in detail["paths_bp"]] == pytest.approx(own, 1e-5, 0.05)


def test_a_cluster_charts_the_prices_through_a_night_with_a_future(tmp_path):
    path = write_quotes(tmp_path / "q.csv", overnight(future=True))
    returns, replayed = read_returns(path, Rules(trading_time=True)), replay(path, "--trading-time")
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--trading-time") as cluster:
        cluster.run("feed", path)
        wait_for(lambda: cluster.get(f"/v1/results/{START + 1800}")[0] == 200)
        for version in 900, 1401, 1402, 1500, 1701, 1702:
            url, window = f"/v1/results/{START + version}", Window(returns, START + version)
            result = json.loads(cluster.get(url)[1])
            window.check(result)
            assert result["digest"] == replayed[version]["digest"]
            detail = json.loads(cluster.get(f"{url}/groups/{result['groups'][0]['id']}")[1])
            answers.check_detail(window, detail)
        span = "--from", START + 1500, "--to", START + 1500, "--json"
        for source in [], ["--stored-returns"], ["--stored-returns", "--window", 300]:
            [stored] = json_lines(cluster.run("replay", *source, *span).stdout)
            Window(returns, START + 1500).check(stored)


def test_identical_series_have_a_correlation_of_1_though_they_are_nearly_the_market(tmp_path):
    returns = np.zeros((320, 11))
    returns[:, :10] = 600 * (-1) ** np.arange(320)[:, None] + 100 * noise(320, 1)
    returns[100:102, 10] = 0.001, -0.001
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    results = [r for version, r in replay(path, "--market-neutral").items() if version > 110]
    assert {group["mean_correlation"] for r in results for group in r["groups"]} == {1}
    pairs = comove("export", "correlations", path, "--market-neutral", "--version", START + 320,
                   "--among", ",".join(SECTOR[:10]))
    assert np.allclose(pd.read_csv(io.StringIO(pairs.stdout)).correlation, 1, 0, 1e-9)


def test_identical_series_that_rise_steadily_are_related_by_1(tmp_path):
    returns = noise(101, 8)
    returns[:, :6] = 900 + 0.001 * noise(101, 3, seed=2).repeat(2, 1)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    series = Series(read_returns(path, Rules(window=100)), START + 101, View())
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 100) as cluster:
        cluster.run("feed", path)
        for name, twin in zip(SECTOR[0:6:2], SECTOR[1:6:2]):
            url = f"/v1/related?symbol={name}&version={START + 101}"
            wait_for(lambda: cluster.get(url)[0] == 200)
            answer = json.loads(cluster.get(url)[1])
            assert answer["with"][0] == {"symbol": twin, "correlation": 1}
            answers.check_related(series, {"groups": []}, answer)
