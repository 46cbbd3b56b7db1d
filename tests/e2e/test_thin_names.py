"""Instruments that stand still, trade seldom or stop."""

import numpy as np
import pandas as pd
import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.api import ask, get
from support.bugs import known_bug, promised
from support.made_market import names_of, write_quotes

OPEN = 1_700_000_040


def prices(names, days, minutes):
    random = np.random.default_rng(1)
    steps = days * minutes
    returns = random.standard_normal((steps, names))
    returns += np.repeat(random.standard_normal((steps, 4)), names // 4, axis=1)
    times = [OPEN + 86_400 * day + 60 * minute for day in range(days) for minute in range(minutes)]
    return pd.DataFrame(100 * np.exp(1e-3 * returns.cumsum(0)), times, names_of(names))


def test_a_thin_or_still_stock_is_matched(tmp_path):
    quoted = prices(8, 1, 200).assign(PEG=100.0, THIN=lambda it: it.iloc[:, 0].iloc[::15])
    with LocalCluster(tmp_path / "cluster", "--step", 60, "--searchers", 1) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "quotes.csv", quoted))
        last = wait_for(lambda: get(cluster, "/v1/range").get("last") == OPEN + 200 * 60)
        held = dict.fromkeys([quoted.columns[0], "PEG", "THIN", "WRONG"], 1)
        book = ask(cluster, "PUT", "/v1/books/alpha", {"positions": held})[1]
        assert last and book["unmatched"]["symbols"] == ["WRONG"]
        assert get(cluster, "/v1/pnl")["books"][0]["unmatched"]["size"] == 1


@known_bug("stock silent for the reach is unmatched")
def test_a_stock_that_is_silent_for_longer_than_the_reach_is_matched(tmp_path):
    quoted = prices(8, 1, 290).assign(THIN=lambda it: it.iloc[:, 0].iloc[::100])
    with LocalCluster(tmp_path / "cluster", "--step", 60, "--window", 30) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "quotes.csv", quoted))
        wait_for(lambda: get(cluster, "/v1/range").get("last") == OPEN + 290 * 60)
        book = ask(cluster, "PUT", "/v1/books/alpha", {"positions": {"THIN": 1}})[1]
    with promised():
        assert book["unmatched"]["size"] == 0


@pytest.mark.parametrize("window", [30, 300, 400])
@pytest.mark.parametrize("has_long_view", [True, False])
def test_a_stock_that_stops_leaves_residuals_alike_whatever_the_reach(
        tmp_path, window, has_long_view):
    quoted = prices(60, 3, 390)
    quoted.iloc[20:, :3] = np.nan
    path = write_quotes(tmp_path / "quotes.csv", quoted)
    flags = ["--step", 60, "--trading-time"]
    views = ["--view", "unwinds,residual", "--window", window]
    views += ["--view", "long,window=600"] * has_long_view
    with LocalCluster(tmp_path / "cluster", *flags, *views, "--searchers", 1) as cluster:
        cluster.run("feed", path)
        last = int(quoted.index[-1]) + 60
        wait_for(lambda: cluster.get(f"/v1/results/{last}?view=unwinds")[0] == 200)
        live = cluster.run("export", "results", "--view", "unwinds").stdout

    def digests(text):
        return {it["version"]: it["digest"] for it in json_lines(text) if "digest" in it}

    replayed = comove("replay", path, *flags, "--residual", "--json", "--effort", 0.05).stdout
    assert len(set(digests(live).values())) > 200
    assert digests(live) == digests(replayed)
