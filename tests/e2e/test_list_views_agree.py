"""List views of every kind, on real processes, against their replays and the reference.

A seed draws what happens between the parts of a feed: views are made, changed and dropped, a name
passes to the whole market, the window and the reach change, and the judges are killed. With
some seeds they are also away for a whole part, and for the changes that follow it.
"""

import io
import json
import os
import random
import re
import signal
import subprocess
from dataclasses import dataclass, replace

import numpy as np
import pytest

from reference import Rules, View, Window, read_returns
from reference.lists import ListWindow, view_of, within_reach
from support import BINARY, LocalCluster, json_lines, wait_for
from support.cluster import frozen
from support.made_market import link, names_of, noise, prices_of, write_quotes

STEP, FIRST = 60, 1_700_000_040
PARTS, PART = 12, 18
ASIA, AMERICA = slice(0, 16), slice(16, 32)
NAMES = names_of(60)
KINDS = [
    [],
    ["--market-neutral", "--horizon", 4],
    ["--market-neutral", "--robust", "--horizon", 3, "--window", 24],
    ["--robust", "--window", 12],
    ["--emerging", "--window", 9, "--threshold", 0.5, "--horizon", 2],
    ["--market-neutral", "--horizon", 6, "--window", 50],
]
LISTS = [NAMES[ASIA], NAMES[AMERICA], NAMES[8:24], NAMES[44:]]
SETTINGS = [(20, 36), (24, 44), (16, 40), (20, 70)]


def make_prices(seed):
    """Two exchanges close in turn beside names that never do, and a few names move in bursts."""
    count = PARTS * PART
    returns = noise(count, len(NAMES), seed)
    for columns in (slice(0, 5), slice(12, 20), slice(44, 50), slice(56, 60)):
        link(returns, columns, 0.9)
    returns += 2 * noise(count, 1, seed + 1) ** 3
    minute = np.arange(count)
    returns[minute % 50 >= 9, 56:] = 0
    prices = prices_of(returns)
    prices.index = FIRST + STEP * minute
    prices.iloc[minute % 70 >= 30, ASIA] = np.nan
    prices.iloc[(minute + 45) % 80 >= 50, AMERICA] = np.nan
    prices.iloc[minute % 100 >= 60, 58:] = np.nan
    return prices


@dataclass
class Moment:
    """What was in force for a version."""

    window: int
    oldest: int
    views: dict


class Run:
    def __init__(self, cluster, seed, trading_time):
        self.cluster, self.random = cluster, random.Random(seed)
        self.prices = make_prices(seed)
        rules = Rules(STEP, min_moves=14, trading_time=trading_time)
        text = write_quotes(cluster.folder / "all.csv", self.prices).read_text()
        self.returns = read_returns(io.StringIO(text), rules)
        self.views, self.moments, self.places = {}, {}, []
        self.market_views = ["default"]
        self.window, self.reach = self.held = SETTINGS[0]
        self.apply(self.window, self.reach)

    def apply(self, window, reach):
        """Does nothing if a list view stands in the way."""
        text = self.cluster.file.read_text()
        text = re.sub(r"\[\[views\]\]\n(.+\n)+\n|list_reach = .*\n", "", text)
        text = re.sub(r"window = \d+", f"window = {window}\nlist_reach = {reach}", text)
        views = "".join(f'[[views]]\nname = "{name}"\n\n' for name in self.market_views)
        self.cluster.file.write_text(text.replace("[tuning]", views + "[tuning]"))
        done = self.cluster.run("settings", "--apply", check=False)
        if done.returncode == 0:
            self.window, self.reach = window, reach
        else:
            assert "set list_reach to at least" in done.stderr

    def drop(self, name):
        self.cluster.run("views", "drop", name)
        self.views.pop(name, None)

    def define(self, name, kind, symbols):
        flags = ["--symbols", ",".join(symbols), "--json"]
        if name in self.views and self.random.random() < 0.5:
            done = self.cluster.run("views", "change", name, *flags)
        else:
            self.drop(name)
            done = self.cluster.run("views", "create", name, *flags, *kind, check=False)
        if done.returncode == 0:
            self.views[name] = json.loads(done.stdout)
        else:
            assert "raise list_reach" in done.stderr

    def stir(self, part):
        if part % 4 == 3:
            for judge in self.cluster.nodes("judge"):
                os.kill(judge["pid"], signal.SIGKILL)
        if part == 5:
            self.drop("passed")
        if part in (5, 8):
            self.market_views = ["default", "passed"][:2 if part == 5 else 1]
            self.apply(self.window, self.reach)
        elif part % 2 == 0 and part > 0:
            self.apply(*SETTINGS[part // 2 % len(SETTINGS)])
        if part == 0:
            self.define("passed", KINDS[1], LISTS[0])
        for number, kind in enumerate(KINDS):
            name, draw = f"kind-{number}", self.random.random()
            if name not in self.views or draw < 0.15:
                self.define(name, kind, LISTS[(number + self.random.randrange(2)) % len(LISTS)])
            elif draw < 0.25:
                self.drop(name)

    def pipe(self, path, last):
        """Waits for the seals, and for no result."""
        feed = [BINARY, "feed", "-", "--follow", "--line", "bars", "--bar-seconds", "0"]
        subprocess.run([*feed, "--cluster", self.cluster.file], input=path.read_bytes(), check=True)
        settings = ["settings", "--json"]
        wait_for(lambda: json.loads(self.cluster.run(*settings).stdout)["after_version"] >= last)

    def remake_all(self):
        for number, kind in enumerate(KINDS):
            self.define(f"kind-{number}", kind, self.random.choice(LISTS))

    def feed(self, part, has_judges=True):
        rows = self.prices.iloc[part * PART:(part + 1) * PART]
        path = write_quotes(self.cluster.folder / f"{part}.csv", rows)
        versions = [int(time) + STEP for time in rows.index]
        views = self.views | dict.fromkeys(self.market_views[1:])
        for version in versions:
            # A longer reach does not bring back what the one before it had let go.
            self.places = [*self.places, version][-min(self.held[1], self.reach):]
            self.held = self.window, self.reach
            self.moments[version] = Moment(self.window, self.places[0], views)
        if not has_judges:
            self.pipe(path, versions[-1])
            # The next definition may answer the newest closed version.
            return versions[:-1]
        self.cluster.run("feed", path, "--line", "bars", "--bar-seconds", 0)
        for name in views:
            wait_for(lambda: self.cluster.get(f"/v1/results/{versions[-1]}?view={name}")[0] == 200)
        return versions

    def check(self, result, view):
        version = result["version"]
        moment = self.moments[version]
        returns = within_reach(self.returns, moment.oldest)
        returns = replace(returns, rules=replace(returns.rules, window=moment.window))
        if view is None:
            window = Window(returns, version, View())
        else:
            window = ListWindow(returns, version, view_of(view), view["symbols"])
        assert (result["edges"], result["digest"]) == (window.edges, window.digest())
        left = np.ones(len(window.column), bool)
        for group in result["groups"]:
            window._check_group(group, left)


@pytest.mark.parametrize("seed, trading_time, away", [
    (1, True, ()), (2, True, ()), (3, False, ()), (4, True, (2, 9)), (5, False, (1, 4)),
])
def test_live_results_replays_and_the_reference_agree(tmp_path, seed, trading_time, away):
    flags = ["--searchers", 1, "--step", STEP, "--window", 20, "--min-moves", 14]
    with LocalCluster(tmp_path, *flags, *["--trading-time"] * trading_time) as cluster:
        run = Run(cluster, seed, trading_time)
        parts = []
        for part in range(PARTS):
            run.stir(part)
            if part not in away:
                parts.append(run.feed(part))
                continue
            with frozen(cluster.nodes("judge")):
                run.remake_all()
                parts.append(run.feed(part, has_judges=False))
                run.remake_all()

        checked = groups = 0
        for part, versions in enumerate(parts):
            views = run.moments[versions[0]].views
            for name in [*(f"kind-{number}" for number in range(len(KINDS))), "passed"]:
                where = f"{name} in part {part}"
                status, body = cluster.get(
                    f"/v1/results?view={name}&from={versions[0]}&to={versions[-1]}")
                if status == 404 and not any(name in each.views for each in run.moments.values()):
                    continue
                answer = json.loads(body)
                causes = {gap["cause"] for gap in answer["gaps"]}
                if name not in views:
                    # A new view may start with the newest closed version.
                    assert {each["version"] for each in answer["results"]} <= {versions[-1]}, where
                    assert causes == {"view not in force"}, where
                    continue
                assert causes <= {"never computed"}, where
                span = ["--from", versions[0], "--to", versions[-1], "--json", "--view", name]
                replay = cluster.run("replay", *span, *["--stored-returns"] * (part % 2)).stdout
                replayed = {each["version"]: each for each in json_lines(replay)}
                assert list(replayed) == versions, where
                for result in answer["results"]:
                    again = replayed[result["version"]]
                    assert again["digest"] == result["digest"], where
                    run.check(result, views[name])
                    checked += 1
                    groups += len(result["groups"])
                run.check(replayed[versions[-1]], views[name])
        assert checked > 400 and groups > 200
