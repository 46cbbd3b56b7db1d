"""A group that loses its own link breaks up, although its members still follow the market."""

import numpy as np
import pytest

from support import comove, json_lines
from support.made_market import START, link, noise, prices_of, write_quotes


@pytest.mark.parametrize("height", [0.7, 0.8])
def test_groups_that_fall_to_the_markets_level_break_up(tmp_path, height):
    market, until = 0.3, 500
    returns = noise(until + 300, 60)
    for first in range(0, 40, 10):
        link(returns, slice(first, first + 10), (height - market) / (1 - market), until=until)
    common = np.random.default_rng(7).standard_normal((len(returns), 1))
    returns = market**0.5 * common + (1 - market) ** 0.5 * returns
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    events = json_lines(comove("replay", path, "--json", "--events").stdout)
    steps = [event["version"] - START for event in events if event["kind"] == "broke_up"]
    assert len(steps) == 4 and min(steps) > until, steps


def test_groups_that_fall_to_the_markets_level_break_up_in_a_short_window(tmp_path):
    returns = noise(500, 60)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.65, until=300)
    returns = 0.3**0.5 * np.random.default_rng(7).standard_normal((500, 1)) + 0.7**0.5 * returns
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = comove("replay", path, "--json", "--events", "--window", 30, "--min-moves", 10)
    assert sum(event["kind"] == "broke_up" for event in json_lines(replay.stdout)) >= 3
