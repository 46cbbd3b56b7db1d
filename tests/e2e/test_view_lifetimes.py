"""Settings make and destroy views, and a node drops what the log has lost."""

import itertools
import os
import re
import shutil
import signal
import time
from pathlib import Path

from support import LocalCluster, json_lines, wait_for
from support.nodes import NodeCluster
from support.restoring import snapshot
from support.small_market import BANKS, ENERGY, LONERS, START, write_prices

SMALL = ["--searchers", 1, "--window", 20, "--min-moves", 5]


def feed(cluster, first_s, end_s, groups=(ENERGY, BANKS)):
    prices = write_prices(cluster.folder / "prices.csv", groups, LONERS, end_s)
    header, *rows = prices.read_text().splitlines(keepends=True)
    prices.write_text("".join([header, *rows[first_s:]]))
    cluster.run("feed", prices)


def result(cluster, second, view="default"):
    def fetch():
        status, body = cluster.get(f"/v1/results/{START + second}?view={view}")
        return status == 200 and json_lines(body)[0]

    return wait_for(fetch)


def apply_views(cluster, names):
    text = re.sub(r"\[\[views\]\]\n(.+\n)+\n", "", cluster.file.read_text())
    views = "".join(f'[[views]]\nname = "{name}"\nthreshold = 0.5\n\n' for name in names)
    cluster.file.write_text(text.replace("[tuning]", views + "[tuning]"))
    cluster.run("settings", "--apply")


def signal_all(cluster, role, number):
    pids = [node["pid"] for node in cluster.nodes(role)]
    for pid in pids:
        os.kill(pid, number)
    return pids


def test_a_view_comes_back_after_many_other_names(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        feed(cluster, 0, 20)
        for turn, name in enumerate(["first", *"abcdefghi", "first"]):
            apply_views(cluster, ["default", name])
            feed(cluster, 20 + 2 * turn, 22 + 2 * turn)
            assert result(cluster, 22 + 2 * turn, name)["groups"]


def test_judges_restart_with_eight_views_and_a_removed_one(tmp_path):
    names = ["default", *"abcdefg"]
    with LocalCluster(tmp_path, *SMALL, "--view", "removed") as cluster:
        feed(cluster, 0, 20)
        apply_views(cluster, names)
        feed(cluster, 20, 22)
        signal_all(cluster, "judge", signal.SIGKILL)
        feed(cluster, 22, 24)
        for name in names:
            assert result(cluster, 24, name)["groups"]


def test_versions_that_a_removed_view_was_in_force_for_say_so(tmp_path):
    def sealed():
        return max(node["version"] for node in cluster.nodes("gateway"))

    def causes():
        body = cluster.get(f"/v1/results?view=gone&from={removed - 1}&to={removed + 2}")[1]
        return [(gap["to"], gap["cause"]) for gap in json_lines(body)[0]["gaps"]]

    with LocalCluster(tmp_path, *SMALL) as cluster:
        apply_views(cluster, ["default", "gone"])
        cluster.spawn("gen", "--profile", "small")
        last = wait_for(lambda: cluster.latest("gone"))["version"]
        watch = cluster.spawn("watch", "--view", "gone", "--after", last - 1, "--json")
        assert json_lines(watch.stdout.readline())
        paused = signal_all(cluster, "judge", signal.SIGSTOP)
        wait_for(lambda: sealed() >= cluster.nodes("publisher")[0]["version"] + 3)
        apply_views(cluster, ["default"])
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        messages = (json_lines(line)[0] for line in watch.stdout)
        *_, skip = itertools.takewhile(lambda m: m.get("reason") != "view not in force", messages)
        assert (skip["type"], skip["reason"]) == ("skipped", "pipeline behind")
        removed = skip["to"]
        assert causes()[-2:] == [(removed, "never computed"), (removed + 2, "view not in force")]


def test_removed_views_give_their_memory_back(tmp_path):
    def resident_mb(role):
        pids = [node["pid"] for node in cluster.nodes(role)]
        pages = [Path(f"/proc/{pid}/statm").read_text().split()[1] for pid in pids]
        return max(map(int, pages)) * os.sysconf("SC_PAGESIZE") / 2**20

    flags = ["--searchers", 1, "--window", 6, "--min-moves", 4, "--threshold", 0.99]
    names = ["default", *"abcd"]
    with LocalCluster(tmp_path, *flags) as cluster:
        apply_views(cluster, names)
        cluster.spawn("gen", "--profile", "small", "--instruments", 8500, "--history", 8)
        wait_for(lambda: all((r := cluster.latest(name)) and r["edges"] for name in names))
        before = resident_mb("correlator")
        apply_views(cluster, ["default"])
        wait_for(lambda: resident_mb("correlator") < before / 2)


def test_nodes_that_outlive_a_restore_drop_what_the_log_has_lost(tmp_path):
    def restart_gateways(change):
        pids = signal_all(cluster, "gateway", signal.SIGSTOP)
        change()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: all(n["ready"] and n["pid"] not in pids for n in cluster.nodes("gateway")))

    def copy(source, target):
        for folder in source.glob("gateway-?"):
            shutil.rmtree(target / folder.name, ignore_errors=True)
            snapshot(folder, target / folder.name)

    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        feed(cluster, 0, 25)
        result(cluster, 25)
        restart_gateways(lambda: copy(cluster.folder, tmp_path))
        feed(cluster, 25, 60)
        lost = result(cluster, 50)
        restart_gateways(lambda: copy(tmp_path, cluster.folder))

        # The same seconds again, in which other symbols move together.
        mixed = (ENERGY[:3] + BANKS[:3], ENERGY[3:] + BANKS[3:])
        feed(cluster, 25, 55, groups=mixed)
        replayed = json_lines(cluster.run("replay", "--json").stdout)
        for second in (26, 40, 50, 55):
            assert result(cluster, second)["digest"] == replayed[second - 1]["digest"]
        assert result(cluster, 50)["digest"] != lost["digest"]
        assert [g["members"] for g in result(cluster, 55)["groups"]] == list(map(sorted, mixed))


def test_a_removed_view_ends_at_its_last_whole_result(tmp_path):
    kept, removed = '[[views]]\nname = "a"\n', '[[views]]\nname = "b"\n'
    with NodeCluster(tmp_path, "window = 30", kept + removed) as cluster:
        cluster.spawn("gen", "--profile", "small", "--history", 30)
        wait_for(lambda: (result := cluster.latest("b")) and not result["late"])
        cluster.stop_nodes("correlator-1")
        stopped = int(time.time())
        groups = "/v1/range?view=b&groups_first=true"
        wait_for(lambda: cluster.json(groups)["last"] > stopped + 2)
        cluster.write("window = 30", kept)
        cluster.run("settings", "--apply")
        wait_for(lambda: not cluster.json(groups)["in_force"])
        last = cluster.json("/v1/range?view=b")["last"]
        assert last <= stopped < cluster.json(groups)["last"]
        assert "digest" in cluster.json(f"/v1/results/{last}?view=b")
