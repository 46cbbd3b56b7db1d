"""Groups that never change raise no event, whatever the horizon and the tails."""

import numpy as np
import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import link, noise, prices_of, write_quotes


def kinds_of(tmp_path, returns, window, horizon=1):
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = comove("replay", path, "--json", "--events", "--window", window, "--horizon", horizon,
                    "--min-moves", 10, "--effort", 0.01)
    return [event["kind"] for event in json_lines(replay.stdout)]


@pytest.mark.parametrize("window", [120, 150])
def test_overlapping_returns_are_not_counted_as_independent(tmp_path, window):
    returns = noise(3000, 50)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.6)
    assert kinds_of(tmp_path, returns, window, horizon=10) == []


@pytest.mark.parametrize("window", [30, 60, 100])
def test_heavy_tails_are_no_news(tmp_path, window):
    chance = np.random.default_rng(1)
    shared = chance.standard_t(3, (2000, 5)).repeat(8, axis=1)
    returns = 0.55**0.5 * shared + 0.45**0.5 * chance.standard_t(3, (2000, 40))
    assert kinds_of(tmp_path, returns, window) == []


@pytest.mark.parametrize("window, raised", [(300, 5), (100, 0)])
def test_a_long_horizon_needs_a_long_window_for_break_ups(tmp_path, window, raised):
    returns = noise(1100, 50)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.95, until=600)
    assert kinds_of(tmp_path, returns, window, horizon=10).count("broke_up") == raised


def test_each_view_says_whether_it_raises_break_ups(tmp_path):
    views = "plain", "slow,horizon=10", "coarse,horizon=10,window=100", "new,emerging"
    flags = [flag for view in views for flag in ("--view", view)]
    with LocalCluster(tmp_path, "--searchers", 1, *flags) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        [settings] = json_lines(cluster.get("/v1/cluster")[1])
    raising = {view["name"]: view["break_ups"] for view in settings["views"]}
    assert [raising[name] for name in ("plain", "slow", "coarse", "new")] == [1, 1, 0, 0]
