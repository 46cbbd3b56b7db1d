"""Where list views are computed, and over which steps, on real processes."""

import json
import os
import re
import signal
import subprocess

import numpy as np

from support import LocalCluster, wait_for
from support.cluster import BINARY, comove, frozen, json_lines
from support.made_market import link, names_of, noise, prices_of, write_quotes
from support.small_market import BANKS, ENERGY, start_feed

SMALL = ["--searchers", 1, "--window", 60, "--min-moves", 5]


def create(cluster, name, symbols, *flags):
    cluster.run("views", "create", name, "--symbols", ",".join(symbols), *flags)


def stored(cluster, path):
    status, body = cluster.get(path)
    return json.loads(body) if status == 200 else None


def test_views_pass_to_a_new_judge_and_from_lost_ones_with_no_version_skipped(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(lambda: (cluster.latest() or {"late": True})["late"] is False)
        views = [f"desk-{number}" for number in range(6)]
        for view in views:
            create(cluster, view, ENERGY + BANKS, "--horizon", 30)
        first = max(wait_for(lambda: cluster.latest(view))["version"] for view in views)

        grown = tmp_path / "grown.toml"
        table = f'\n[[nodes]]\nrole = "judge"\nhosts = ["127.0.0.1"]\nport = {cluster.port + 40}\n'
        grown.write_text(cluster.file.read_text() + table)
        flags = ["--cluster", grown, "--name", "judge-3", "--data", tmp_path / "judge-3"]
        cluster.adopt(subprocess.Popen([BINARY, "node", *flags]))

        def share():
            nodes = json_lines(comove("status", "--json", "--cluster", grown, check=False).stdout)
            [added] = [node for node in nodes if node["name"] == "judge-3"]
            found = re.search(r"(\d+) list views", added.get("detail") or "")
            return int(found[1]) if found else 0

        wait_for(lambda: share() >= 2)
        old = cluster.nodes("judge")
        with frozen(old[:1]):
            wait_for(lambda: share() == len(views))
            os.kill(old[1]["pid"], signal.SIGKILL)
            last = wait_for(lambda: cluster.latest(views[0]))["version"] + 2
            for view in views:
                wait_for(lambda: stored(cluster, f"/v1/results/{last}?view={view}"))
        for view in views:
            sizes = stored(cluster, f"/v1/sizes?from={first}&to={last}&view={view}")["sizes"]
            assert [size["version"] for size in sizes] == list(range(first, last + 1))


def test_a_new_view_is_full_of_its_own_hours_without_waiting_for_a_close(tmp_path):
    returns = noise(205, 40)
    link(returns, slice(0, 8), 0.9)
    prices = prices_of(returns)
    prices.index = 1_700_000_040 + 60 * np.arange(len(prices))
    prices.iloc[100:200, :20] = np.nan  # Only the others trade, until five minutes ago.
    last = prices.index[-1] + 60
    with LocalCluster(tmp_path / "data", *SMALL, "--step", 60, "--trading-time") as cluster:
        cluster.run("feed", write_quotes(tmp_path / "bars.csv", prices))
        wait_for(lambda: stored(cluster, f"/v1/results/{last}"))
        create(cluster, "america", names_of(20))
        result = wait_for(lambda: stored(cluster, f"/v1/results/{last}?view=america"))
        assert not result["warming_up"]
        assert sorted(result["groups"][0]["members"]) == names_of(8)


def test_a_fourth_judge_does_only_lists_and_can_do_them_all(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        start_feed(cluster, history_s=80)
        grown = tmp_path / "grown.toml"
        table = '\n[[nodes]]\nrole = "judge"\nhosts = ["127.0.0.1"]\nport = {}\n'
        tables = [table.format(cluster.port + offset) for offset in (40, 41)]
        grown.write_text(cluster.file.read_text() + "".join(tables))
        flags = ["--cluster", grown, "--name", "judge-4", "--data", tmp_path / "judge-4"]
        cluster.adopt(subprocess.Popen([BINARY, "node", *flags]))
        wait_for(cluster.latest)
        create(cluster, "desk", ENERGY + BANKS)

        def said():
            nodes = json_lines(comove("status", "--json", "--cluster", grown, check=False).stdout)
            return [(node["state"], node["detail"]) for node in nodes if node["name"] == "judge-4"]

        with frozen(cluster.nodes("judge")):
            wait_for(lambda: said() == [("ready", "lists only; 1 list views")])
            version = wait_for(lambda: cluster.latest("desk"))["version"] + 2
            assert wait_for(lambda: stored(cluster, f"/v1/results/{version}?view=desk"))["groups"]
            assert stored(cluster, f"/v1/results/{version}") is None
