"""What a long halt leaves of a group can pass for one of a correlated market's chance groups."""

from pathlib import Path

import numpy as np

from support import comove, json_lines
from support.bugs import known_bug, promised
from support.made_market import names_of, prices_of, write_quotes


@known_bug("formed after a halt")
def test_names_that_return_to_a_correlated_market_form_nothing(tmp_path: Path) -> None:
    chance = np.random.default_rng(7004)
    returns = chance.normal(size=(1100, 30))
    for names, share in (8, 0.5), (30, 0.45):
        shared = chance.normal(size=(1100, 1))
        returns[:, :names] = share**0.5 * shared + (1 - share)**0.5 * returns[:, :names]
    prices = prices_of(returns)
    prices.iloc[450:650, :4] = np.nan
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = "--json", "--events", "--window", 120, "--symbols", ",".join(names_of(30))
    events = json_lines(comove("replay", path, *flags).stdout)
    with promised():
        assert "formed" not in [event["kind"] for event in events]
