"""Events look back over nights, and on groups that have long been off the list."""

import json

import pytest

from reference import View, answers, read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import START, link, noise, prices_of, write_quotes
from support.nodes import NodeCluster

SHORT = "--window 60 --min-moves 10".split()
TRADING = ["--trading-time", *SHORT]


def replayed_events(path, *flags):
    return json_lines(comove("replay", path, "--json", "--events", *flags).stdout)


def with_nights(prices, day, night):
    """The source repeats each day's closing prices throughout the night."""
    days = [[*range(at, at + day), *[at + day - 1] * night] for at in range(0, len(prices), day)]
    repeated = prices.iloc[sum(days, [])]
    repeated.index = range(START, START + len(repeated))
    return repeated


def logged_events(cluster, first, last):
    def answer():
        status, body = cluster.get(f"/v1/events?from={first}&to={last}")
        return status == 200 and json.loads(body)

    return wait_for(answer)["events"]


def displaced(steps, until):
    """A group of 12 that two larger ones push off a list of two, and that dissolves at `until`."""
    returns = noise(steps, 120)
    link(returns, slice(0, 12), 0.95, until=until)
    link(returns, slice(20, 60), 0.95, since=250)
    link(returns, slice(60, 110), 0.95, since=250)
    return prices_of(returns)


def test_a_closed_market_that_is_still_quoted_changes_no_event(tmp_path):
    returns = noise(420, 60)
    link(returns, slice(0, 20), 0.95, since=150, until=280)
    prices = prices_of(returns)
    plain = replayed_events(write_quotes(tmp_path / "plain.csv", prices), *TRADING)
    assert [event["kind"] for event in plain] == ["formed", "broke_up"]
    path = write_quotes(tmp_path / "q.csv", with_nights(prices, 10, 40))
    rows = [event["version"] - START - 1 for event in plain]
    due = [START + 1 + row // 10 * 50 + row % 10 for row in rows]
    assert [event["version"] for event in replayed_events(path, *TRADING)] == due
    with LocalCluster(tmp_path / "data", "--searchers", 1, *TRADING) as cluster:
        cluster.run("feed", path)
        for _ in range(2):
            for event, version in zip(plain, due):
                # The second range ends beyond the newest result, so it is read from the log.
                for last in version + 3, version + 3000:
                    found = logged_events(cluster, version - 3, last)[0]
                    assert (found["kind"], found["version"]) == (event["kind"], version)
            cluster.stop()
            cluster.start()


def test_a_publisher_that_starts_at_night_knows_the_mornings_events(tmp_path):
    prices = prices_of(noise(300, 20))
    evening = with_nights(prices.iloc[:200], 200, 400)
    with LocalCluster(tmp_path / "data", "--searchers", 1, *TRADING) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "evening.csv", evening))
        cluster.stop()
        cluster.start()
        morning = prices.iloc[200:].set_axis(prices.index[200:] + 400)

        def knows_events_of(row):
            cluster.run("feed", write_quotes(tmp_path / f"{row}.csv", morning.iloc[[row]]))
            result = cluster.latest()
            return result and result["version"] > morning.index[row] and "events" in result

        assert any(map(knows_events_of, range(len(morning))))


@pytest.mark.parametrize("until", [*range(300, 420, 15), 500, 1500])
def test_a_group_breaks_up_once_however_long_after_it_was_pushed_off_the_list(tmp_path, until):
    path = write_quotes(tmp_path / "q.csv", displaced(until + 300, until))
    results = json_lines(comove("replay", path, "--json", "--groups", 2, *SHORT).stdout)
    events = [event for result in results for event in result["events"]]
    [event] = [event for event in events if event["kind"] == "broke_up"]
    assert START + until < event["version"] < START + until + 60
    [listing] = [result for result in results if result["version"] == event["listed_at"]]
    [group] = [group for group in listing["groups"] if group["id"] == event["id"]]
    assert len(group["members"]) == 12 and event["sample"] == group["members"][:4]
    answers.check_event(read_returns(path), View(window=60), event, group)


@pytest.mark.parametrize("window", [60, 120])
def test_loose_groups_off_the_list_break_up_when_they_dissolve_and_not_by_chance(tmp_path, window):
    until = 4000
    returns = noise(until + 100, 60)
    for first in range(0, 32, 8):
        link(returns, slice(first, first + 8), 0.62, until=until)
    for first in 32, 46:
        link(returns, slice(first, first + 14), 0.9, since=400)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    events = replayed_events(path, "--groups", 2, "--window", window, "--min-moves", 10)
    steps = [event["version"] - START for event in events if event["kind"] == "broke_up"]
    assert steps and all(until < step < until + 60 for step in steps), steps


def test_loose_groups_that_come_and_go_do_not_break_up_by_chance(tmp_path):
    returns = noise(3100, 32, seed=4)
    for first in range(0, 32, 8):
        link(returns, slice(first, first + 8), 0.6, until=3000)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    events = replayed_events(path, "--groups", 2, *SHORT)
    steps = [event["version"] - START for event in events if event["kind"] == "broke_up"]
    assert steps and all(3000 < step < 3060 for step in steps), steps


def test_history_has_a_late_break_up_after_a_restart(tmp_path):
    path = write_quotes(tmp_path / "q.csv", displaced(800, 700))
    [due] = [e for e in replayed_events(path, "--groups", 2, *SHORT) if e["kind"] == "broke_up"]
    with NodeCluster(tmp_path / "data", "groups = 2\nwindow = 60\nmin_moves = 10") as cluster:
        cluster.run("feed", path)
        cluster.stop_nodes("publisher-1")
        cluster.start_nodes("publisher-1")
        wait_for(lambda: cluster.node("publisher-1").get("version") == START + 800)
        [event] = logged_events(cluster, START + 700, START + 800)
        assert (event["version"], event["sample"]) == (due["version"], due["sample"])
        detail = f"/v1/results/{event['listed_at']}/groups/{event['id']}"
        assert cluster.get(detail)[0] == 200


def test_a_group_that_was_absorbed_long_ago_does_not_break_up_beside_the_whole(tmp_path):
    returns = noise(900, 400)
    link(returns, slice(0, 10), 0.95, until=200)
    link(returns, slice(0, 300), 0.95, since=200, until=700)
    events = replayed_events(write_quotes(tmp_path / "q.csv", prices_of(returns)), *SHORT)
    assert [event["size_before"] for event in events if event["kind"] == "broke_up"] == [300]
