"""Rules on gains and crowds in `replay`, against an independent calculation."""

import json

import pandas as pd
import pytest

from reference import gains
from support import comove, json_lines
from support.made_days import STEP, draw_books, trading_days, write_books
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

PRICES = trading_days(7)
RETURNS, GAPS = gains.changes(PRICES, STEP)
BOOKS = draw_books(PRICES.columns, 30)


@pytest.fixture(scope="module")
def replay(tmp_path_factory):
    folder = tmp_path_factory.mktemp("gains")
    quotes = write_quotes(folder / "quotes.csv", PRICES.set_axis(PRICES.index - STEP))
    books = write_books(folder / "books.csv", BOOKS)

    def run(rule, *flags):
        command = ["replay", quotes, "--step", STEP, "--window", 60, "--min-moves", 5, "--json"]
        done = comove(*command, "--books", books, "--rule", json.dumps(rule), *flags)
        return json_lines(done.stdout)

    return run


@pytest.mark.parametrize("flags", [[], ["--trading-time"]])
def test_money_lost_counts_the_night_and_names_its_causes(replay, flags):
    alerts = replay({"when": "pnl", "steps": 30, "above": 40_000}, *flags)
    expected = gains.in_last((RETURNS + GAPS) @ BOOKS, 30 * STEP)
    assert [(it["version"], it["book"]) for it in alerts] == gains.alerts(expected < -40_000, STEP)
    assert any(GAPS.loc[it["version"]].any() for it in alerts)
    moves = gains.in_last(RETURNS + GAPS, 30 * STEP)
    for alert in alerts:
        by_name = (moves.loc[alert["version"]] * BOOKS[alert["book"]]).sort_values()
        worst = by_name[by_name < -0.005][:10]
        assert (alert["kind"], alert["members"]) == ("pnl", list(worst.index))
        assert alert["member_gains"] == pytest.approx(list(worst), abs=0.01)
        assert alert["value"] == pytest.approx(by_name.sum(), abs=0.01)


@pytest.mark.parametrize("flags", [[], ["--trading-time"]])
def test_deviations_are_those_of_the_time_of_day(replay, flags):
    alerts = replay({"when": "pnl", "steps": 10, "deviations": 2.5}, *flags)
    expected = gains.deviations(RETURNS, BOOKS, 10 * STEP)
    days = list((PRICES.index // gains.DAY).unique())
    for alert in alerts:
        assert alert["usual_days"] == min(5, days.index(alert["version"] // gains.DAY))
    # Earlier days are remembered to eight bits, so a figure at the limit may fall either way.
    later = {(it["version"], it["book"]): it["deviations"] for it in alerts if it["usual_days"]}
    assert list(later.values()) == pytest.approx([expected.at[it] for it in later], rel=2e-3)
    sure = set(gains.alerts(expected < -2.495, STEP)) & set(gains.alerts(expected < -2.505, STEP))
    assert len(sure) > 30 and sure <= set(later) and len(later) < 1.1 * len(sure)


def test_the_first_day_rests_on_the_window(replay):
    first = replay({"when": "pnl", "steps": 5, "deviations": 1.5}, "--to", PRICES.index[100])
    assert len(first) > 5
    for alert in first:
        own = (RETURNS @ BOOKS[alert["book"]]).loc[: alert["version"]][1:][-60:]
        assert alert["usual_days"] == 0
        assert alert["deviations"] == pytest.approx(own[-5:].sum() / own[:-5].std(ddof=0) / 5**0.5)


def test_a_replay_from_a_later_version_gives_the_same_figures(replay):
    rule, since = {"when": "pnl", "deviations": 2}, PRICES.index[-100]
    whole = [it for it in replay(rule) if it["version"] > since + 31 * STEP]
    part = [it for it in replay(rule, "--from", since) if it["version"] > since + 31 * STEP]
    keys = "version", "book", "value", "deviations", "members"
    assert whole and [[it[key] for key in keys] for it in part] == [
        [it[key] for key in keys] for it in whole]


def test_a_rule_on_groups_is_tried_for_each_book_that_holds_a_member(replay):
    alerts = replay({"when": "move", "above": 2})
    assert len({it["book"] for it in alerts}) > 1 and max(it["size"] for it in alerts) >= 10
    for alert in alerts:
        assert len(alert["members"]) == alert["size"]
        assert BOOKS[alert["book"]][alert["members"]].any()


def replay_seconds(folder, returns, rule, *flags, **options):
    quotes = write_quotes(folder / "quotes.csv", prices_of(returns))
    command = ["replay", quotes, "--window", 40, "--min-moves", 10, "--threshold", 0.7, "--json"]
    return comove(*command, "--rule", json.dumps(rule), *flags, **options)


def test_a_crowd_is_told_once_and_again_when_it_returns(tmp_path):
    returns = noise(500, 40)
    link(returns, slice(0, 8), 0.97, since=60, until=200)
    link(returns, slice(0, 8), 0.97, since=350)
    link(returns, slice(20, 24), 0.97)
    alerts = json_lines(replay_seconds(tmp_path, returns, {"when": "crowd", "size": 5}).stdout)
    assert [(it["kind"], it["book"]) for it in alerts] == [("crowd", None)] * 2
    assert 60 < alerts[0]["version"] - START < 100 and 350 < alerts[1]["version"] - START < 390
    assert all(len(it["members"]) >= 5 and set(it["members"]) <= set(names_of(8)) for it in alerts)


@pytest.mark.parametrize("pause", [1, 900])
def test_a_crash_or_a_takeover_loses_just_its_share_of_the_position(tmp_path, pause):
    prices = pd.DataFrame({"A": [100, 100, 30, 30], "B": [100, 100, 200, 200]})
    prices.index = [1, 2, 2 + pause, 3 + pause]
    quotes = write_quotes(tmp_path / "quotes.csv", prices.set_axis(prices.index + START))
    (tmp_path / "books.csv").write_text("book,symbol,value\nlong,A,1000000\nshort,B,-1000000\n")
    flags = "--rule", '{"when":"pnl","above":1}', "--books", tmp_path / "books.csv", "--json"
    losses = [it["value"] for it in json_lines(comove("replay", quotes, *flags).stdout)]
    assert losses == pytest.approx([-700_000, -1_000_000], abs=0.2)


def test_a_corrected_misprint_leaves_no_loss_for_a_rule(tmp_path):
    prices = pd.DataFrame({"A": [100, 100, 10, 100, 100]}, pd.RangeIndex(START, START + 5))
    quotes = write_quotes(tmp_path / "quotes.csv", prices)
    (tmp_path / "books.csv").write_text("book,symbol,value\nlong,A,1000000\nshort,A,-1000000\n")
    flags = "--rule", '{"when":"pnl","above":1}', "--books", tmp_path / "books.csv", "--json"
    assert [it["book"] for it in json_lines(comove("replay", quotes, *flags).stdout)] == ["long"]


def test_every_row_of_a_plain_file_counts(tmp_path):
    returns = noise(20, 4)
    returns[10] = -100
    rows = ["Book,Symbol,Value", "Total,S000,1e6", "a,S000,5e5", "a,S000,5e5", "b,NONE,-1e6"]
    (tmp_path / "books.csv").write_text("\r\n".join(rows))
    flags = {"when": "pnl", "steps": 1, "above": 5000}, "--books", tmp_path / "books.csv"
    done = replay_seconds(tmp_path, returns, *flags)
    assert "1 of the books' symbols, with 33.3% of the gross, such as NONE" in done.stderr
    alerts = pd.DataFrame(json_lines(done.stdout))
    assert list(alerts.book) == ["Total", "a"]
    assert list(alerts.value) == pytest.approx([-10_000] * 2, abs=0.2)
    (tmp_path / "books.csv").write_text("\n".join([*rows, "c,S002,much"]))
    assert "line 6" in replay_seconds(tmp_path, returns, *flags, check=False).stderr


@pytest.mark.parametrize("rule, words", [
    ({"when": "pnl", "above": 1}, "--books"),
    ({"when": "pnl"}, "either above"),
    ({"when": "pnl", "above": 1, "deviations": 3}, "either above"),
    ({"when": "pnl", "above": 1, "steps": 2.5}, "whole number"),
    ({"when": "crowd"}, "size must be"),
    ({"when": "crowd", "size": 5, "above": 5}, "takes no above"),
    ({"when": "loss", "above": 1}, "sensitivity"),
])
def test_a_bad_rule_is_refused(tmp_path, rule, words):
    done = replay_seconds(tmp_path, noise(20, 4), rule, check=False)
    assert done.returncode != 0 and words in done.stderr
