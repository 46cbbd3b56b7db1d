"""What events still miss."""

import numpy as np

from support import comove, json_lines
from support.bugs import known_bug, promised
from support.made_market import link, noise, prices_of, write_quotes


@known_bug("of partial falls in a short window", always=False)
def test_groups_that_fall_to_the_markets_level_break_up_in_a_short_window(tmp_path):
    returns = noise(500, 60)
    for first in range(0, 40, 8):
        link(returns, slice(first, first + 8), 0.65, until=300)
    returns = 0.3**0.5 * np.random.default_rng(7).standard_normal((500, 1)) + 0.7**0.5 * returns
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    replay = comove("replay", path, "--json", "--events", "--window", 30, "--min-moves", 10)
    with promised():
        assert sum(event["kind"] == "broke_up" for event in json_lines(replay.stdout)) >= 3
