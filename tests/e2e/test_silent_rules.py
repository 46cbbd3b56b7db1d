"""A rule is checked, or its owner is told: with new names, at long steps, in a closed market."""

import contextlib
import json
import os
import signal
import time

import numpy as np
import pandas as pd
import pytest

from support import LocalCluster, comove, json_lines, wait_for
from support.api import ask, get
from support.cluster import frozen
from support.made_market import START, link, names_of, noise, prices_of, write_quotes
from support.nodes import NodeCluster

DAY = 86_400
JUMP = {"when": "move", "above": 100}
LOSING = {"when": "pnl", "deviations": 8, "steps": 1}


def replay(folder, prices, book, *flags, steps=1):
    books = folder / "books.csv"
    rows = "".join(f"alpha,{symbol},{value}\n" for symbol, value in book.items())
    books.write_text("book,symbol,value\n" + rows)
    quotes = write_quotes(folder / "quotes.csv", prices)
    return comove("replay", quotes, "--window", 60, "--min-moves", 5, "--json", "--books", books,
                  "--rule", json.dumps(LOSING | {"steps": steps}), *flags)


def told(cluster):
    return [it.get("reason", it["kind"]) for it in get(cluster, "/v1/alerts")["alerts"]]


@contextlib.contextmanager
def watching(folder, prices, *flags):
    """A rule on money, in a market that is live from the prices' 60th row."""
    quotes = write_quotes(folder / "quotes.csv", prices)
    with LocalCluster(folder / "cluster", "--searchers", 1, "--min-moves", 5, *flags) as cluster:
        feed = cluster.spawn("feed", quotes, "--live-from", START + 60)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        assert ask(cluster, "PUT", "/v1/books/stocks", {"positions": {"S001": 1}})[0] == 201
        assert ask(cluster, "PUT", "/v1/rules/losing", {"when": "pnl", "above": 1e6})[0] == 201
        yield cluster, feed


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


def test_a_loss_in_a_lull_counts_in_trading_time(tmp_path):
    returns = noise(100, 40)
    returns[80] = 0
    returns[80, 0] = -50
    done = replay(tmp_path, prices_of(returns), {"S000": 1e6}, "--trading-time", steps=5)
    assert [it["version"] for it in json_lines(done.stdout)] == [START + 81]


def test_a_loss_with_no_deviation_to_go_by_is_not_taken_for_a_pass(tmp_path):
    returns = noise(100, 12)
    returns[:, 0] = 0
    returns[80, 0] = -50
    done = replay(tmp_path, prices_of(returns), {"S000": 1e6})
    assert done.stdout == "" and "checked 1 of" in done.stderr and "no deviation" in done.stderr


def test_a_dead_line_is_told_though_all_prices_come_together(tmp_path):
    """They come every ten seconds, and never in the first six of a half minute."""
    settings = "window = 60\nmin_moves = 3\nmax_gap = 30\ntrading_time = true"
    with NodeCluster(tmp_path / "cluster", settings, gateway=1) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        now = int(time.time())
        opens = now // 10 * 10 - 294
        days = []
        for ago in range(7, -1, -1):  # A whole week, whatever today is.
            prices = prices_of(noise(70, 40, seed=ago))
            if ago == 0:
                prices.iloc[32:, 1:] = np.nan
            days.append(prices.set_axis(opens - ago * DAY + 10 * np.arange(70)))
        quotes = write_quotes(tmp_path / "days.csv", pd.concat(days))
        cluster.spawn("feed", quotes, "--live-from", now)
        wait_for(lambda: (result := cluster.latest()) and not result["late"])
        assert ask(cluster, "PUT", "/v1/books/stocks", {"positions": {"S001": 1}})[0] == 201
        assert ask(cluster, "PUT", "/v1/rules/losing", {"when": "pnl", "above": 1e6})[0] == 201
        page = wait_for(lambda: (it := get(cluster, "/v1/inbox")) and (
            it["alerts"] or "closed_until" in it) and it)
        assert [it["reason"] for it in page["alerts"]] == ["market closed"]


@pytest.mark.parametrize("is_usual", [True, False])
def test_a_market_in_which_only_a_future_goes_on_is_told_unless_it_usually_closes(tmp_path,
                                                                                  is_usual):
    """The stocks stop after 15 live seconds. On the earlier days they did so too, or went on."""
    opens = int(time.time()) - 100
    days = []
    for ago in range(7, -1, -1):  # A whole week, whatever today is.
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
            assert (page["closed_until"] - opens) % DAY < 300 < page["closed_until"] - time.time()
            wait_for(lambda: cluster.run("status", check=False).returncode == 0)
            with frozen(cluster.nodes("judge")):
                wait_for(lambda: told(cluster))
            wait_for(lambda: told(cluster)[-1] == "resumed")
            wait_for(lambda: "closed_until" in get(cluster, "/v1/inbox"))
            wait_for(lambda: cluster.run("status", check=False).returncode == 0)
            assert "market closed" not in told(cluster)
        else:
            assert [it["reason"] for it in page["alerts"]] == ["market closed"]
            wait_for(lambda: "2 (market closed)" in cluster.run("status", check=False).stdout)


def test_a_usual_pre_market_after_a_quiet_night_is_excused(tmp_path):
    """A future trades alone for five minutes before the stocks do."""
    days = [prices_of(noise(400, 40, seed=day)).set_axis(START + day * DAY + np.arange(400))
            for day in range(9)]
    for prices in days:
        prices.iloc[:300, 1:] = np.nan
    quotes = write_quotes(tmp_path / "days.csv", pd.concat(days))
    flags = "--searchers", 1, "--window", 60, "--min-moves", 5, "--trading-time"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        wait_for(lambda: ask(cluster, "PUT", "/v1/rules/jump", JUMP)[0] == 201)
        cluster.spawn("feed", quotes, "--live-from", START + 8 * DAY)
        wait_for(lambda: get(cluster, "/v1/rules/jump").get("fault") == "market closed")
        wait_for(lambda: "closed_until" in get(cluster, "/v1/inbox"))
        wait_for(lambda: cluster.run("status", check=False).returncode == 0)
        assert "market closed" not in told(cluster)


def test_a_market_in_which_only_still_prices_go_on_is_told(tmp_path):
    returns = noise(400, 40)
    returns[62:] = 0
    with watching(tmp_path, prices_of(returns), "--window", 60) as (cluster, _):
        assert wait_for(lambda: told(cluster), 150) == ["market closed"]


def test_a_thin_line_that_opens_the_market_every_few_steps_is_told_too(tmp_path):
    prices = prices_of(noise(400, 200))
    for row in range(64, 400):
        ticking = np.arange(200) // 6 == row % 4
        prices.iloc[row, ~ticking] = np.nan
    with watching(tmp_path, prices, "--window", 60, "--trading-time") as (cluster, _):
        assert wait_for(lambda: told(cluster)) == ["market closed"]


def test_a_rule_resumes_after_a_close_though_prices_come_every_other_second(tmp_path):
    prices = prices_of(noise(400, 40))
    prices.iloc[1::2] = np.nan
    prices.iloc[68:88, 1:] = np.nan
    with watching(tmp_path, prices, "--window", 60, "--trading-time") as (cluster, _):
        wait_for(lambda: told(cluster) == ["market closed", "resumed"])


def test_a_rule_with_too_few_steps_hides_no_outage_of_the_others(tmp_path):
    with watching(tmp_path, prices_of(noise(400, 40)), "--window", 300) as (cluster, feed):
        assert ask(cluster, "PUT", "/v1/rules/slow", LOSING | {"steps": 280})[0] == 201
        wait_for(lambda: told(cluster))
        feed.kill()
        wait_for(lambda: told(cluster) == ["too few steps", "stale"])


def test_a_publisher_that_has_just_started_does_not_go_by_the_window(tmp_path):
    opens = int(time.time()) - 100
    # Ten steps of every ten minutes are remembered, and a deviation needs twenty.
    returns = [noise(1300, 12, seed=ago) for ago in (2, 1, 0)]
    returns[-1][100::7, 0] -= 200
    days = [prices_of(own).set_axis(opens - (2 - day) * DAY + np.arange(1300))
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
