"""A recorder is told of void results, also if its newest one has come out the same again."""

import shutil
from pathlib import Path

import pandas as pd

from support import LocalCluster, json_lines, wait_for
from support.api import get
from support.made_market import START, link, noise, prices_of, write_quotes
from support.small_market import ENERGY, start_feed


def test_watch_is_told_of_a_restore_that_changed_only_earlier_results(tmp_path: Path) -> None:
    returns = noise(330, 6)
    link(returns, slice(0, 6), 0.95)
    right = prices_of(returns)
    wrong = right.copy()
    wrong.iloc[100, 0] *= 1.0001  # A misprint, which the restore is to correct.

    def feed(prices: pd.DataFrame, steps: int) -> None:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices.iloc[:steps + 1]))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + steps)

    def watch(*flags: object) -> list[dict]:
        return json_lines(cluster.run("watch", "--json", "--position", tmp_path / "place",
                                      *flags).stdout)

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        feed(right, 80)
        cluster.stop()
        shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
        cluster.start()
        feed(wrong, 300)
        tape = watch("--after", START + 70, "--count", 230)
        cluster.stop()
        for gateway in list(cluster.folder.glob("gateway-*")):
            shutil.rmtree(gateway)
        (tmp_path / "backup").rename(cluster.folder / "gateway-1")
        cluster.founds = True
        cluster.start()
        feed(right, 320)
        later = watch("--count", 5)
        now = {it["version"]: it["digest"]
               for it in json_lines(cluster.run("export", "results").stdout)}
    void = [it["version"] for it in tape if "digest" in it and it["digest"] != now[it["version"]]]
    assert void
    assert [it for it in later if it["type"] == "restored" and it["after"] < void[0]], len(void)


def test_live_results_are_not_taken_for_void_when_history_gives_them(tmp_path: Path) -> None:
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 20) as cluster:
        cluster.run("views", "create", "desk", "--symbols", ",".join(ENERGY))
        start_feed(cluster, history_s=30)
        flags = "--view default --view desk --count 2 --json --position".split()
        for _ in range(3):
            types = [it["type"]
                     for it in json_lines(cluster.run("watch", *flags, tmp_path / "place").stdout)]
            assert types.count("result") == 4 and "restored" not in types
