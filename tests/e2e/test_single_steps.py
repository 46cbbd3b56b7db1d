"""A group that one step holds up is marked, by the manual's own words."""

import io

import numpy as np
import pytest

from reference import Rules, View, Window, read_returns
from support import comove, json_lines
from support.made_market import START, prices_of, write_quotes


def mean_correlation(returns):
    pairs = np.corrcoef(returns.T)
    return pairs[np.triu_indices_from(pairs, 1)].mean()


def test_every_group_that_needs_its_loudest_step_and_the_next_is_marked(tmp_path):
    prices = prices_of(10 * np.random.default_rng(1).standard_t(3, (700, 150)))
    flags = "--json --window 60 --threshold 0.35 --min-moves 10".split()
    results = json_lines(comove("replay", write_quotes(tmp_path / "q.csv", prices), *flags).stdout)
    returns = np.log(prices).diff()
    marks = []
    for result in (result for result in results if result["version"] > START + 61):
        for group in result["groups"]:
            own = returns.loc[result["version"] - 60:result["version"] - 1, group["members"]].values
            loudest = abs(((own - own.mean(0)) / own.std(0)).sum(1)).argmax()
            left = mean_correlation(np.r_[own[:loudest], own[loudest + 2:]])
            if left < min(0.35, 2 / 3 * mean_correlation(own)) - 0.003:
                marks.append("rests_on" in group)
    assert len(marks) > 500 and all(marks)


@pytest.mark.parametrize("horizon, steps", [(14, 1), (15, 1), (25, 1), (5, 5)])
def test_a_long_horizon_hides_neither_one_step_nor_a_bell(tmp_path, horizon, steps):
    returns = np.random.default_rng(3).standard_normal((130, 12))
    returns[100:100 + steps] += 200 * (-1) ** np.arange(steps)[:, None]
    flags = f"--json --window 30 --threshold 0.6 --horizon {horizon}".split()
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    groups = [result["groups"][0] for result in json_lines(comove("replay", path, *flags).stdout)
              if START + 112 <= result["version"] <= START + 125]
    assert len(groups) == 14 and all("rests_on" in group for group in groups)


@pytest.mark.parametrize("horizon, neutral", [(5, False), (15, False), (20, True)])
def test_marks_at_long_horizons_agree_with_the_reference(tmp_path, horizon, neutral):
    prices = prices_of(10 * np.random.default_rng(2).standard_t(3, (200, 40)))
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = ["--json", "--window", 30, "--horizon", horizon] + ["--market-neutral"] * neutral
    returns = read_returns(io.StringIO(comove("read", path).stdout), Rules())
    view = View(horizon=horizon, market_neutral=neutral, window=30)
    results = json_lines(comove("replay", path, *flags).stdout)[60:]
    for result in results:
        Window(returns, result["version"], view).check(result)
    assert any("rests_on" in group for result in results for group in result["groups"])
