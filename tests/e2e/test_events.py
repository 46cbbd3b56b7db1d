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


def test_a_shared_jump_neither_forms_a_group_nor_breaks_it_up_when_it_leaves(tmp_path):
    returns = noise(760, 60)
    returns[400, :15] += 300
    assert true_events(tmp_path, returns) == []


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
