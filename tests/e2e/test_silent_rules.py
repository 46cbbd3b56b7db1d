"""A rule is checked, or its owner is told: with new names, at long steps, in a closed market."""

import json
import os
import signal
import time

import numpy as np
import pandas as pd
import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.api import ask, get
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

DAY = 86_400
LOSING = {"when": "pnl", "deviations": 8, "steps": 1}


def replay(folder, prices, book, *flags):
    books = folder / "books.csv"
    rows = "".join(f"alpha,{symbol},{value}\n" for symbol, value in book.items())
    books.write_text("book,symbol,value\n" + rows)
    quotes = write_quotes(folder / "quotes.csv", prices)
    return comove("replay", quotes, "--window", 60, "--min-moves", 5, "--json", "--books", books,
                  "--rule", json.dumps(LOSING), *flags)


def three_days(returns, step=60):
    """A third of the rows each."""
    rows = np.arange(len(returns))
    length = len(rows) // 3
    return prices_of(returns).set_axis(START + rows // length * DAY + rows % length * step)


@pytest.mark.parametrize(("old", "usual_days"), [(0, 0), (1, 0), (1000, 2)])
def test_a_book_of_new_names_goes_by_the_window(tmp_path, old, usual_days):
    returns = noise(360, 12)
    returns[:240, 0] = 0
    returns[240:, 0] *= 10
    returns[330] -= 500
    prices = three_days(returns)
    prices.iloc[:240, 0] = np.nan
    done = replay(tmp_path, prices, {"S000": 10, "S001": old}, "--step", 60)
    (alert,) = json_lines(done.stdout)
    assert alert["version"] == prices.index[330] // 60 * 60 + 60
    assert alert["usual_days"] == usual_days


@pytest.mark.parametrize("step", [7200, DAY])
def test_deviations_fire_at_steps_of_over_an_hour(tmp_path, step):
    returns = noise(100, 12)
    returns[80] -= 50
    prices = prices_of(returns).set_axis(START + np.arange(100) * step)
    (alert,) = json_lines(replay(tmp_path, prices, {"S000": 1e6}, "--step", step).stdout)
    assert alert["version"] == prices.index[80] // step * step + step


def test_a_loss_with_no_deviation_to_go_by_is_not_taken_for_a_pass(tmp_path):
    returns = noise(100, 12)
    returns[:, 0] = 0
    returns[80, 0] = -50
    done = replay(tmp_path, prices_of(returns), {"S000": 1e6})
    assert done.stdout == "" and "checked 1 of" in done.stderr and "no deviation" in done.stderr


@pytest.mark.parametrize("is_usual", [True, False])
def test_a_market_in_which_only_a_future_goes_on_is_told_unless_it_usually_closes(tmp_path,
                                                                                  is_usual):
    """The stocks stop after 15 live seconds. On the earlier days they did so too, or went on."""
    opens = int(time.time()) - 100
    days = []
    for ago in 2, 1, 0:
        prices = prices_of(noise(400, 40, seed=ago))
        if is_usual or ago == 0:
            prices.iloc[115:, 1:] = np.nan
        days.append(prices.set_axis(opens - ago * DAY + np.arange(400)))
    quotes = write_quotes(tmp_path / "days.csv", pd.concat(days))
    flags = "--searchers", 1, "--window", 60, "--min-moves", 5, "--trading-time"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        cluster.spawn("feed", quotes, "--live-from", opens + 100)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        rule = {"when": "move", "above": 100, "symbols": names_of(1)}
        assert ask(cluster, "PUT", "/v1/rules/jump", rule)[0] == 201
        assert ask(cluster, "PUT", "/v1/books/stocks", {"positions": {"S001": 1}})[0] == 201
        assert ask(cluster, "PUT", "/v1/rules/losing", {"when": "pnl", "above": 1e6})[0] == 201
        wait_for(lambda: [it.get("fault") for it in get(cluster, "/v1/rules")["rules"]]
                 == ["market closed"] * 2)
        page = wait_for(lambda: (it := get(cluster, "/v1/inbox")) and (
            it["alerts"] or "closed_until" in it) and it)
        if is_usual:
            assert page["alerts"] == []
            assert page["closed_until"] - time.time() == pytest.approx(DAY, abs=600)
            wait_for(lambda: cluster.run("status", check=False).returncode == 0)
        else:
            assert [it["reason"] for it in page["alerts"]] == ["market closed"]
            wait_for(lambda: "2 (market closed)" in cluster.run("status", check=False).stdout)


def test_a_publisher_that_has_just_started_does_not_go_by_the_window(tmp_path):
    opens = int(time.time()) - 100
    returns = [noise(600, 12, seed=ago) for ago in (2, 1, 0)]
    returns[-1][100::7, 0] -= 200
    days = [prices_of(own).set_axis(opens - (2 - day) * DAY + np.arange(600))
            for day, own in enumerate(returns)]
    quotes = write_quotes(tmp_path / "days.csv", pd.concat(days))
    flags = "--searchers", 1, "--window", 60, "--min-moves", 5
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        cluster.spawn("feed", quotes, "--live-from", opens + 100)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        publishers = [node["pid"] for node in cluster.nodes("publisher")]
        assert ask(cluster, "PUT", "/v1/books/alpha", {"positions": {"S000": 1e6}})[0] == 201
        rule = {"when": "pnl", "deviations": 0.1, "steps": 7}
        assert ask(cluster, "PUT", "/v1/rules/losing", rule)[0] == 201
        # The next ones start with results to check, and have yet to read the earlier days.
        for way in signal.SIGSTOP, signal.SIGKILL:
            for pid in publishers:
                os.kill(pid, way)
            time.sleep(2)
        cluster.run("status", "--wait", 60, "--expect", "up")
        wait_for(cluster.latest)
        alerts = wait_for(lambda: [it for it in get(cluster, "/v1/alerts")["alerts"]
                                   if it["kind"] == "pnl"])
        assert alerts[0]["usual_days"] == 2


def test_a_break_up_is_told_by_a_rule_that_never_saw_its_group(tmp_path):
    returns = noise(600, 30)
    link(returns, slice(0, 12), 0.95, until=200)
    prices = prices_of(returns)
    quotes = write_quotes(tmp_path / "quotes.csv", prices)
    flags = "--window", 60, "--min-moves", 5, "--trading-time"
    events = json_lines(comove("replay", quotes, "--events", "--json", *flags).stdout)
    (cut,) = [it["version"] - 6 for it in events if it["kind"] == "broke_up"]
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, *flags) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "past.csv", prices.loc[:cut - 1]))
        rule = {"when": "event", "events": ["broke_up"], "symbols": ["S009"]}
        assert wait_for(lambda: ask(cluster, "PUT", "/v1/rules/mine", rule)[0] == 201)
        live = write_quotes(tmp_path / "live.csv", prices.loc[cut:])
        cluster.spawn("feed", live, "--live-from", cut)
        (alert,) = wait_for(lambda: [it for it in get(cluster, "/v1/alerts")["alerts"]
                                     if it["kind"] == "broke_up"])
        assert alert["members"] == names_of(12)
