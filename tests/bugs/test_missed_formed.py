"""A list view misses some of the new groups that the market's view of the same names reports."""

from pathlib import Path

import numpy as np

from support import comove, json_lines
from support.bugs import known_bug, promised
from support.made_market import names_of, prices_of, write_quotes


@known_bug("missed formed")
def test_a_list_raises_formed_in_a_correlated_market(tmp_path: Path) -> None:
    chance = np.random.default_rng(9)
    returns = chance.normal(size=(1000, 40)) + chance.normal(size=(1000, 1))
    returns[500:, :8] += 2.5 * chance.normal(size=(500, 1))
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))

    def sizes_formed(*flags: str) -> list[int]:
        events = json_lines(comove("replay", path, "--json", "--events", *flags).stdout)
        return [event["size"] for event in events if event["kind"] == "formed"]

    assert sizes_formed() == [8]
    listed = sizes_formed("--symbols", ",".join(names_of(40)))
    with promised():
        assert listed == [8]
