"""Events in a correlated market, whose chance groups may hide them, and around halts."""

from pathlib import Path

import numpy as np
import pytest

from support import comove, json_lines
from support.made_market import link, names_of, noise, prices_of, write_quotes


def test_a_list_raises_formed_in_a_correlated_market(tmp_path: Path) -> None:
    chance = np.random.default_rng(9)
    returns = chance.normal(size=(1000, 40)) + chance.normal(size=(1000, 1))
    returns[500:, :8] += 2.5 * chance.normal(size=(500, 1))
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))

    def sizes_formed(*flags: str) -> list[int]:
        events = json_lines(comove("replay", path, "--json", "--events", *flags).stdout)
        return [event["size"] for event in events if event["kind"] == "formed"]

    assert sizes_formed() == [8]
    assert sizes_formed("--symbols", ",".join(names_of(40))) == [8]


def test_names_that_return_from_a_halt_form_nothing(tmp_path: Path) -> None:
    for seed in range(12):
        returns = noise(750, 20, seed)
        link(returns, slice(0, 8), 0.8)
        prices = prices_of(returns)
        prices.iloc[500:600, :4] = np.nan
        path = write_quotes(tmp_path / "q.csv", prices)
        flags = "--json", "--events", "--window", 60, "--symbols", ",".join(names_of(20))
        events = json_lines(comove("replay", path, *flags).stdout)
        assert "formed" not in [event["kind"] for event in events], seed


@pytest.mark.parametrize("seed", range(7000, 7010))
def test_names_that_return_to_a_correlated_market_raise_nothing(tmp_path: Path, seed: int) -> None:
    chance = np.random.default_rng(seed)
    returns = chance.normal(size=(1100, 30))
    for names, share in (8, 0.5), (30, 0.45):
        shared = chance.normal(size=(1100, 1))
        returns[:, :names] = share**0.5 * shared + (1 - share)**0.5 * returns[:, :names]
    prices = prices_of(returns)
    prices.iloc[450:650, :4] = np.nan
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = "--json", "--events", "--window", 120, "--symbols", ",".join(names_of(30))
    assert json_lines(comove("replay", path, *flags).stdout) == []


@pytest.mark.parametrize("flags", [(), ("--symbols", ",".join(names_of(20)))])
def test_a_group_breaks_up_only_if_those_that_are_not_halted_part(
        tmp_path: Path, flags: tuple[str, ...]) -> None:
    def kinds(parts_at: int | None) -> list[str]:
        returns = noise(1000, 20)
        link(returns, slice(0, 8), 0.8, until=parts_at)
        prices = prices_of(returns)
        prices.iloc[500:800, :4] = np.nan
        path = write_quotes(tmp_path / "q.csv", prices)
        events = json_lines(comove("replay", path, "--json", "--events", *flags).stdout)
        return [event["kind"] for event in events]

    assert "broke_up" not in kinds(None)
    assert kinds(600) == ["broke_up"]
