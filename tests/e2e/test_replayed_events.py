"""A replay of part of a file has the events that a replay of all of it has."""

import pytest

from support import comove, json_lines
from support.made_market import link, names_of, noise, prices_of, write_quotes


@pytest.mark.parametrize("flags", [[], ["--symbols", ",".join(names_of(30))]])
def test_a_replay_from_just_before_an_event_has_that_event(tmp_path, flags):
    returns = noise(420, 40)
    link(returns, slice(0, 14), 0.9, since=280)
    path = write_quotes(tmp_path / "quotes.csv", prices_of(returns))
    replay = ["replay", path, "--window", 60, "--events", "--json", *flags]
    [formed, *_] = json_lines(comove(*replay).stdout)
    assert formed["kind"] == "formed"
    late = comove(*replay, "--from", formed["version"] - 2)
    [found, *_] = json_lines(late.stdout)
    assert (found["kind"], found["version"]) == ("formed", formed["version"])


def test_in_trading_time_the_first_versions_keep_their_events(tmp_path):
    returns = noise(200, 60)
    link(returns, slice(0, 14), 0.9, since=65)
    path = write_quotes(tmp_path / "quotes.csv", prices_of(returns))
    replay = ["replay", path, "--window", 40, "--events", "--json", "--trading-time"]
    [formed, *_] = json_lines(comove(*replay).stdout)
    late = comove(*replay, "--from", formed["version"] - 2)
    assert "are gone" not in late.stderr
    assert json_lines(late.stdout)[0] == formed
