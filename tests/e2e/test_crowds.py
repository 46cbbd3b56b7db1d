"""Misprints, crowds that form, and advice on settings, in made-up markets."""

import json
import os
from pathlib import Path

import numpy as np
import pytest

from support import LocalCluster, comove, json_lines

START = 1_700_000_000
NAMES = [f"S{i:03}" for i in range(300)]


def noise(steps, seed=1):
    return np.random.default_rng(seed).standard_normal((steps, len(NAMES)))


def link(returns, columns, correlation, since=0):
    shared = np.random.default_rng(columns.start).standard_normal((len(returns) - since, 1))
    own = returns[since:, columns]
    returns[since:, columns] = correlation**0.5 * shared + (1 - correlation) ** 0.5 * own


def write(folder, returns, misprints=()):
    prices = 100 * np.exp(1e-4 * returns.cumsum(0))
    for row, column in misprints:
        prices[row, column] *= 1.05
    table = np.c_[START + np.arange(len(prices)), prices]
    formats = ["%d"] + ["%.6f"] * len(NAMES)
    header = ",".join(["time", *NAMES])
    np.savetxt(folder / "p.csv", table, formats, ",", header=header, comments="")
    return folder / "p.csv"


def last_groups(path, *flags):
    return json_lines(comove("replay", path, "--json", *flags).stdout)[-1]["groups"]


def test_a_misprint_neither_makes_nor_breaks_a_group_in_a_robust_view(tmp_path):
    returns = noise(320)
    link(returns, slice(0, 8), 0.8)
    path = write(tmp_path, returns, [(200, 3), *((250, column) for column in range(20, 25))])
    sector, printed = NAMES[:8], NAMES[20:25]
    assert [g["members"] for g in last_groups(path, "--robust")] == [sector]
    assert [g["members"] for g in last_groups(path, "--robust", "--market-neutral")] == [sector]

    broken, made = last_groups(path)
    assert broken["members"] == sector[:3] + sector[4:] and "rests_on" not in broken
    assert made["members"] == printed and made["rests_on"] == START + 251


def test_a_cluster_raises_a_new_crowd_within_25_steps_and_not_an_old_sector(tmp_path):
    returns = noise(420)
    link(returns, slice(0, 30), 0.8)
    link(returns, slice(100, 130), 0.8, since=380)
    with LocalCluster(tmp_path / "data", "--view", "new,emerging", "--searchers", 1) as cluster:
        cluster.run("feed", write(tmp_path, returns))
        span = f"view=new&from={START + 330}&to={START + 420}"
        results = json.loads(cluster.get(f"/v1/results?{span}")[1])["results"]
        events = json.loads(cluster.get(f"/v1/events?{span}")[1])["events"]
        flags = ["--json", "--view", "new", "--from", START + 330, "--to", START + 420]
        exported = json_lines(cluster.run("export", "events", *flags).stdout)
        assert exported == [{"type": "event", "view": "new"} | event for event in events]
        assert "`comove export events`" in cluster.run("replay", "--events", *flags).stderr
        assert "no result" in cluster.run("export", "events", "--view", "nwe", check=False).stderr
    crowded = [r for r in results if r["groups"] and len(r["groups"][0]["members"]) >= 10]
    first = crowded[0]
    assert START + 380 < first["version"] <= START + 405
    assert set(first["groups"][0]["members"]) <= set(NAMES[100:130])
    assert [e["version"] for e in events if e["kind"] == "formed"] == [first["version"]]


def calibrate(*arguments):
    return json.loads(comove("calibrate", *arguments, "--json").stdout)


def test_calibrate_finds_the_horizon_at_which_delayed_links_show(tmp_path):
    returns = noise(1000)
    link(returns, slice(0, 10), 0.8)
    for column in range(10):
        returns[:, column] = np.roll(returns[:, column], column)
    path = write(tmp_path, returns)
    advice = calibrate(path)["recommended"]
    assert advice["horizon"] >= 5 and advice["chance_share"] <= 0.1
    flags = ["--threshold", advice["threshold"], "--horizon", advice["horizon"]]
    members = last_groups(path, *flags)[0]["members"]
    assert len(members) > advice["chance_largest"] and set(members) <= set(NAMES[:10])


def test_calibrate_recommends_nothing_for_noise_and_refuses_too_little_data(tmp_path):
    assert calibrate(write(tmp_path, noise(700)))["recommended"] is None
    refusal = comove("calibrate", write(tmp_path, noise(100)), check=False)
    assert refusal.returncode != 0 and "give more data" in refusal.stderr


@pytest.mark.skipif("COMOVE_DATA" not in os.environ, reason="COMOVE_DATA is not set")
def test_calibrate_finds_sectors_in_thin_real_ticks():
    ticks = [Path(os.environ["COMOVE_DATA"]) / "nse_ticks_2021", "--zone", "Asia/Kolkata"]
    advice = calibrate(*ticks)
    best = advice["recommended"]
    flags = [f"--{key}={best[key]}" for key in ("threshold", "horizon")]
    at = ["--from", 1623386000, "--to", 1623404000, "--window", advice["window"]]
    results = json_lines(comove("replay", *ticks, *flags, *at, "--json").stdout)
    metals = {"TATASTEEL", "JSWSTEEL", "HINDALCO"}
    found = [any(metals <= set(group["members"]) for group in r["groups"]) for r in results]
    assert np.mean(found) > 0.5
