"""A piece that an old group sheds was never absent, so it has not formed."""

from pathlib import Path

import numpy as np
import pytest

from support import comove, json_lines
from support.made_market import START

NAMES = [f"S{i:02}" for i in range(40)]


def formed_sizes(file: Path, seed: int, leavers: range) -> list[int]:
    """The first twenty names are a group. Half way, the leavers start to move on their own."""
    draw = np.random.default_rng(seed)
    returns = draw.normal(size=(1000, len(NAMES)))
    for members, start, rho in (range(20), 0, 0.62), (leavers, 500, 0.95):
        shared, own = (draw.normal(size=(1000 - start, width)) for width in (1, len(members)))
        returns[start:, members] = rho**0.5 * shared + (1 - rho)**0.5 * own
    prices = 100 * np.exp(np.cumsum(returns * 1e-4, axis=0))
    np.savetxt(file, np.c_[START + np.arange(1000), prices], ["%d"] + ["%.6f"] * len(NAMES), ",",
               header=",".join(["ts", *NAMES]), comments="")
    results = json_lines(comove("replay", file, "--json", "--symbols", ",".join(NAMES)).stdout)
    return [event["size"] for result in results for event in result.get("events", [])
            if event["kind"] == "formed"]


@pytest.mark.parametrize("seed", [2, 4])
def test_a_list_view_tells_it_from_a_new_group(tmp_path: Path, seed: int) -> None:
    assert formed_sizes(tmp_path / "q.csv", seed, range(8)) == []
    assert len(formed_sizes(tmp_path / "q.csv", seed, range(25, 35))) == 1
