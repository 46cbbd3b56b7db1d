"""An event means that its names' correlation changed, and a doubtful group is no news."""

import csv
import io
import json

import numpy as np
import pytest

from reference import Rules, View, Window, answers, read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

NAMES = names_of(300)


def events_of(results):
    """Each event's kind and the members of its group."""
    listed = {(r["version"], g["id"]): g for r in results for g in r["groups"]}
    events = [event for result in results for event in result.get("events", [])]
    return [(event, listed[event["listed_at"], event["id"]]) for event in events]


def true_events(tmp_path, returns, *flags, view=View()):
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    events = events_of(json_lines(comove("replay", path, "--json", *flags).stdout))
    reference = read_returns(path)
    for event, group in events:
        answers.check_event(reference, view, event, group)
        answers.check_newest_steps(reference, view, event, group)
    return [(event["kind"], group["members"][0]) for event, group in events]


def test_a_group_that_only_leaves_or_enters_the_list_raises_nothing(tmp_path):
    # A steady group is second on a list of three, until two larger ones come for a while.
    returns = noise(1200, 120)
    link(returns, slice(0, 12), 0.8)
    link(returns, slice(12, 16), 0.8)
    link(returns, slice(16, 19), 0.8)
    for first in 20, 50, 80:
        link(returns, slice(first, first + 30), 0.9, since=350, until=700)
    events = true_events(tmp_path, returns, "--groups", 3)
    assert not [kind for kind, first in events if first < NAMES[20]]


def test_a_group_that_comes_and_goes_in_the_prices_forms_and_breaks_up(tmp_path):
    returns = noise(1100, 120)
    link(returns, slice(0, 50), 0.9, since=350, until=700)
    kinds = [kind for kind, _ in true_events(tmp_path, returns)]
    assert kinds[0] == "formed" and kinds.index("broke_up") == len(kinds) - 1


def test_a_link_that_must_fill_most_of_the_window_still_forms_a_group(tmp_path):
    returns = noise(680, 60)
    link(returns, slice(0, 20), 0.7, since=380)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    events = json_lines(comove("replay", path, "--json", "--events").stdout)
    assert [event["kind"] for event in events].count("formed") == 1


def test_a_group_that_was_pushed_off_the_list_breaks_up_when_it_dissolves(tmp_path):
    returns = noise(520, 120)
    link(returns, slice(0, 12), 0.95, until=340)
    link(returns, slice(20, 60), 0.95, since=250)
    link(returns, slice(60, 110), 0.95, since=250)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    flags = "--json --events --groups 2 --window 60 --min-moves 10".split()
    events = json_lines(comove("replay", path, *flags).stdout)
    [event] = [event for event in events if event["kind"] == "broke_up"]
    assert event["size_before"] == 12 and START + 340 < event["version"] < START + 400


def test_in_trading_time_nights_do_not_use_up_the_memory_of_events(tmp_path):
    returns = noise(420, 60)
    link(returns, slice(0, 20), 0.95, since=150, until=280)
    prices = prices_of(returns)
    # Seven steps a day, as hourly bars are.
    prices.index = START + np.arange(len(prices)) // 7 * 40 + np.arange(len(prices)) % 7
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = "--trading-time --window 60 --min-moves 10".split()
    replayed = json_lines(comove("replay", path, "--json", "--events", *flags).stdout)
    assert [event["kind"] for event in replayed] == ["formed", "broke_up"]
    with LocalCluster(tmp_path / "data", "--searchers", 1, *flags) as cluster:
        cluster.run("feed", path)
        cluster.stop()
        cluster.start()
        for event in replayed:
            url = f"/v1/events?from={event['version'] - 3}&to={event['version'] + 3}"
            wait_for(lambda: cluster.get(url)[0] == 200)
            found = json.loads(cluster.get(url)[1])["events"]
            assert [other["kind"] for other in found] == [event["kind"]]
            span = ["--from", event["version"] - 3, "--to", event["version"] + 3]
            exported = json_lines(cluster.run("export", "events", "--json", *span).stdout)
            assert exported == [{"type": "event", "view": "default"} | found[0]]


def test_a_closed_market_completes_no_spell(tmp_path):
    returns = noise(330, 60)
    link(returns, slice(0, 20), 0.95, since=200)
    flags = "--json --events --trading-time --window 60 --min-moves 10".split()

    def formed_at(prices):
        path = write_quotes(tmp_path / "q.csv", prices)
        [event, *_] = json_lines(comove("replay", path, *flags).stdout)
        assert event["kind"] == "formed"
        return event["version"] - START

    prices = prices_of(returns)
    due = formed_at(prices)
    # The source repeats its closing prices for 30 steps, from 5 before the event is due.
    repeated = prices.iloc[np.r_[:due - 5, [due - 6] * 30, due - 5:len(prices)]]
    repeated.index = START + np.arange(len(repeated))
    assert formed_at(repeated) == due + 30


def test_a_shared_jump_neither_forms_a_group_nor_breaks_it_up_when_it_leaves(tmp_path):
    returns = noise(760, 60)
    returns[400, :15] += 300
    assert true_events(tmp_path, returns) == []


def test_a_group_forms_and_breaks_up_in_the_last_place_of_the_list_too(tmp_path):
    returns = noise(1100, 200)
    link(returns, slice(0, 60), 0.8)
    link(returns, slice(100, 120), 0.9, since=350, until=700)
    events = true_events(tmp_path, returns, "--groups", 2)
    assert [kind for kind, _ in events if kind != "grew"] == ["formed", "broke_up"]


@pytest.mark.parametrize("loud", [slice(None), slice(0, 20)], ids=["market", "members"])
def test_a_group_does_not_form_because_loud_steps_leave_the_window(tmp_path, loud):
    returns = noise(520, 120)
    link(returns, slice(0, 20), 0.7)
    returns[100:115, loud] = 6 * noise(15, 120, seed=2)[:, loud]
    assert true_events(tmp_path, returns) == []


def test_a_group_does_not_grow_because_loud_steps_leave_the_window(tmp_path):
    returns = noise(520, 120)
    link(returns, slice(0, 30), 0.7)
    returns[100:115, 15:30] = 6 * noise(15, 15, seed=2)
    assert true_events(tmp_path, returns) == []


def test_an_opening_bell_breaks_up_no_group(tmp_path):
    returns = noise(500, 120)
    link(returns, slice(0, 20), 0.7)
    returns[400:412] = 4 * noise(12, 120, seed=2)
    assert true_events(tmp_path, returns, "--threshold", 0.6, view=View(0.6)) == []


def test_a_group_of_a_loud_opening_neither_forms_nor_breaks_up_as_that_leaves(tmp_path):
    returns = noise(800, 120)
    link(returns, slice(0, 20), 0.25)
    link(returns, slice(0, 20), 0.85, since=400, until=412)
    returns[400:412] *= 7
    assert true_events(tmp_path, returns) == []


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_slices_of_one_broad_cluster_raise_nothing_of_their_own(tmp_path, seed):
    # Its pairs end up near the threshold, so there are many ways to cut it into cliques.
    returns = noise(560, 300)
    link(returns, slice(0, 300), 0.55, since=400)
    returns[400:] *= 5
    events = true_events(tmp_path, returns, "--seed", seed, "--groups", 30, "--effort", 0.1)
    assert [kind for kind, _ in events].count("formed") == 1


def test_a_bell_that_rings_on_is_no_crowd(tmp_path):
    returns = noise(410, 2000, seed=2)
    returns[380:387] *= np.array([12, 8, 8, 6, 6, 4, 3])[:, None]
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    span = "--from", START + 370, "--effort", 0.1
    results = json_lines(comove("replay", path, "--json", "--emerging", *span).stdout)
    groups = [group for result in results for group in result["groups"]]
    assert any(len(g["members"]) >= answers.CROWD and "rests_on" not in g for g in groups)
    assert events_of(results) == []


@pytest.mark.parametrize("bell", [[12], [12, 8, 8, 6]])
def test_an_opening_bell_is_no_crowd(tmp_path, bell):
    returns = noise(420, 1500)
    returns[380:380 + len(bell)] *= np.array(bell)[:, None]
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    results = json_lines(comove("replay", path, "--json", "--emerging", "--no-robust").stdout)
    large = [g for r in results[380:] for g in r["groups"] if len(g["members"]) >= answers.CROWD]
    assert large and all("rests_on" in group for group in large)
    assert events_of(results) == []


def test_a_group_that_rests_on_one_step_has_no_followers_and_is_marked_in_the_csv(tmp_path):
    returns = noise(320, 40)
    link(returns, slice(0, 8), 0.8)
    returns[:, 8] = -returns[:, 0]
    returns[250, 20:25] += 300
    returns[250, 25] -= 300
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    with LocalCluster(tmp_path / "data", "--searchers", 1) as cluster:
        cluster.run("feed", path)
        url = f"/v1/results/{START + 320}"
        wait_for(lambda: cluster.get(url)[0] == 200)
        result, followers = (json.loads(cluster.get(url + end)[1]) for end in ("", "/followers"))
        table = cluster.get(f"/v1/results?from={START + 320}&to={START + 320}&format=csv")[1]
    assert [group["against"] for group in followers["groups"]] == [[NAMES[8]], []]
    answers.check_followers(Window(read_returns(path), START + 320), result, followers)
    marks = {row["symbol"]: row["rests_on"] for row in csv.DictReader(io.StringIO(table))}
    assert marks == dict.fromkeys(NAMES[:8], "") | dict.fromkeys(NAMES[20:25], str(START + 251))


def test_stocks_that_open_beside_a_future_are_warming_up_and_a_currency_bloc_is_not(tmp_path):
    returns = noise(800, 208)
    link(returns, slice(200, 208), 0.9)
    prices = prices_of(returns)
    prices.iloc[:700, :200] = np.nan
    path = write_quotes(tmp_path / "q.csv", prices)
    flags = "--window", 600, "--threshold", 0.25, "--horizon", 20, "--effort", 0.1
    results = json_lines(comove("replay", path, "--json", *flags).stdout)[720:]
    groups = [group for result in results for group in result["groups"]]
    assert max(len(group["members"]) for group in groups) > 20
    of_stocks = [g for g in groups if g["members"][len(g["members"]) * 2 // 3] < NAMES[200]]
    assert all(group.get("warming_up") for group in of_stocks)
    assert all(result["warming_up"] for result in results[5:]) and events_of(results) == []
    reference = read_returns(path, Rules(window=600))
    Window(reference, results[-1]["version"], View(0.25, 20)).check(results[-1])

    span = "--from", START + 722, "--to", START + 722
    [result] = json_lines(comove("replay", path, "--json", *span).stdout)
    bloc = next(group for group in result["groups"] if group["members"] == NAMES[200:208])
    assert "warming_up" not in bloc


def test_calibrate_takes_a_volatile_step_for_chance(tmp_path):
    returns = noise(1300, 400)
    returns[::150] *= 12
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    assert json.loads(comove("calibrate", path, "--json").stdout)["recommended"] is None


@pytest.mark.parametrize("kind", [
    [], ["--market-neutral", "--robust"], ["--emerging", "--no-robust"],
])
def test_every_command_takes_what_calibrate_advises(tmp_path, kind):
    returns = noise(800, 100)
    for since in range(0, 800, 100) if "--emerging" in kind else [0]:
        first, until = since // 10, since + 100 if since else None
        link(returns, slice(first, first + 10), 0.95, since, until)
    path = write_quotes(tmp_path / "q.csv", prices_of(returns))
    lines = comove("calibrate", path, *kind).stdout.splitlines()
    advice, view = (line.split(": ")[1].split() for line in lines[-3:-1])
    comove("replay", path, *kind, *advice, "--to", START + 5)
    (tmp_path / "hosts").write_text("127.0.0.1\n")
    for name, flags in ("advice", advice), ("view", view):
        comove("plan", "--hosts", tmp_path / "hosts", "--out", tmp_path / name, *flags)
    planned = (tmp_path / "view").read_text()
    assert ("market_neutral = true" in planned) == bool(kind)
    assert ("robust = true" in planned) == ("--robust" in kind)
