"""A follower keeps to its view and its place, whatever happens around it."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading

import pytest

import comove
from support import json_lines, wait_for
from support.api import ask
from support.nodes import NodeCluster

START = 1_700_000_000
SETTINGS = "window = 30\nmin_moves = 3"
FIRST, SECOND = '[[views]]\nname = "default"\n', '[[views]]\nname = "tight"\nthreshold = 0.99\n'
CLIENTS = pytest.mark.parametrize("client", ["watch", "python"])


@pytest.fixture
def cluster(tmp_path):
    with NodeCluster(tmp_path, SETTINGS, FIRST + SECOND) as running:
        yield running


def store(cluster, seconds, symbols="ABC"):
    chance = random.Random(1)
    with comove.Feed(cluster.file, line="history", every_version=True) as feed:
        for second in seconds:
            feed.send_many([*symbols], [100 + chance.random()] * len(symbols),
                           times_ns=[(START + second) * 10**9] * len(symbols))


def back_up(cluster):
    """Returns the gateway that was copied."""
    leader = wait_for(cluster.leader)
    cluster.stop_nodes(*cluster.names("gateway"))
    shutil.copytree(cluster.folder / leader, cluster.folder / "backup")
    cluster.start_nodes(*cluster.names("gateway"))
    cluster.wait_for_gateways()
    return leader


def put_back(cluster, gateway):
    cluster.stop_nodes(*cluster.names("gateway", "publisher"))
    for name in cluster.names("gateway"):
        shutil.rmtree(cluster.folder / name)
    shutil.copytree(cluster.folder / "backup", cluster.folder / gateway)
    cluster.start_nodes(*cluster.names("gateway", "publisher"))
    cluster.found()
    cluster.wait_for_gateways()


def follow(cluster, client, count, view="", after=START):
    """The messages up to that many results, as `watch` prints them."""
    file = cluster.folder / "position"
    if client == "watch":
        flags = ["--after", after] * (after is not None) + ["--view", view] * bool(view)
        done = cluster.run("watch", "--json", "--position", file, "--count", count, *flags,
                           timeout=90)
        return [each for each in json_lines(done.stdout) if each["type"] != "stale"]
    seen = []
    for each in comove.follow(cluster.file, view, after, position=file):
        if not isinstance(each, comove.Stale):
            if sum(it["type"] == "result" for it in seen) == count:
                return seen
            seen.append({"type": type(each).__name__.lower(), **vars(each)})


@CLIENTS
def test_a_new_first_view_is_no_restore(cluster, client):
    store(cluster, range(100))
    follow(cluster, client, 5)
    cluster.write(SETTINGS, SECOND + FIRST)
    cluster.run("settings", "--apply")
    store(cluster, range(100, 110))
    assert [(each.get("view"), each.get("version")) for each in follow(cluster, client, 5)] == [
        ("default", START + second) for second in range(6, 11)]


@CLIENTS
def test_a_restore_is_told_though_the_backup_lacks_the_view(cluster, client):
    def make_view():
        wait_for(lambda: ask(cluster, "PUT", "/v1/views/mine", {"symbols": [*"ABC"]})[0] < 300)

    store(cluster, range(20))
    leader = back_up(cluster)
    make_view()
    store(cluster, range(20, 40))
    follow(cluster, client, 5, "mine", START + 25)
    put_back(cluster, leader)
    store(cluster, range(50, 60))
    make_view()
    store(cluster, range(60, 70))
    notice = follow(cluster, client, 1, "mine")[0]
    assert (notice["type"], notice["after"]) == ("restored", START + 25)


FOLLOW = """
import json, sys, comove
for each in comove.follow(sys.argv[1], after=int(sys.argv[2]), position=sys.argv[3]):
    fields = {key: getattr(each, key, None) for key in ("version", "digest", "after")}
    print(json.dumps({"type": type(each).__name__.lower(), **fields}), flush=True)
"""


@CLIENTS
def test_results_that_were_queued_through_a_restore_are_not_kept(cluster, client):
    def kept():
        digests = {}
        for each in json_lines(output.read_text().rpartition("\n")[0]):
            if each["type"] == "result":
                digests[each["version"]] = each["digest"]
            elif each["type"] == "restored":
                digests = {key: digests[key] for key in digests if key <= each["after"]}
        return digests

    store(cluster, range(20))
    leader = back_up(cluster)
    output, file = cluster.folder / "output", cluster.folder / "position"
    command = {"python": [sys.executable, "-c", FOLLOW, cluster.file, START, file],
               "watch": [cluster.binary, "watch", "--json", "--cluster", cluster.file,
                         "--after", START, "--position", file]}[client]
    environment = os.environ | {"PYTHONPATH": os.path.dirname(comove.__path__[0])}
    with output.open("w") as out, subprocess.Popen(list(map(str, command)), stdout=out,
                                                   env=environment) as follower:
        try:
            wait_for(lambda: START + 20 in kept() and "stale" in output.read_text().split("\n")[-2])
            follower.send_signal(signal.SIGSTOP)
            store(cluster, range(20, 30))
            wait_for(lambda: cluster.node("publisher-1")["version"] == START + 30)
            put_back(cluster, leader)
            store(cluster, range(20, 40), "ABCD")
            follower.send_signal(signal.SIGCONT)
            wait_for(lambda: START + 40 in kept())
        finally:
            follower.kill()
    stored = json.loads(cluster.get(f"/v1/results?from={START + 1}&to={START + 40}")[1])["results"]
    assert kept() == {each["version"]: each["digest"] for each in stored}


def test_a_follower_that_is_held_at_its_first_message_gives_no_void_result(cluster):
    store(cluster, range(20))
    leader = back_up(cluster)
    wait_for(lambda: all(node["version"] == START + 20 for node in cluster.nodes("publisher")))
    stream = comove.follow(cluster.file, after=START + 20, position=cluster.folder / "position")
    assert isinstance(next(stream), comove.Stale)
    store(cluster, range(20, 30))
    wait_for(lambda: cluster.node("publisher-1")["version"] == START + 30)
    put_back(cluster, leader)
    store(cluster, range(20, 40), "ABCD")
    first = next(each for each in stream if isinstance(each, comove.Result))
    assert (first.version, first.instruments) == (START + 21, 4)


@CLIENTS
def test_years_without_quotes_are_passed_at_once(cluster, client):
    store(cluster, range(100))
    *skips, result = follow(cluster, client, 1, after=0)
    assert result["version"] == START + 1 and 0 < len(skips) < 5


def test_watch_gets_past_a_gap_whose_results_are_too_long_for_one_answer(cluster):
    store(cluster, range(230), [f"{number:05}".ljust(64, "x") for number in range(9000)])
    results = follow(cluster, "watch", 125, after=START + 35)
    assert len(results[0]["groups"][0]["members"]) == 9000
    assert [each["version"] - START for each in results] == list(range(36, 161))


def test_followers_of_two_views_share_a_file(cluster):
    store(cluster, range(100))
    file = cluster.folder / "position"
    streams = [comove.follow(cluster.file, view, START, position=file)
               for view in ("default", "tight")]
    for stream in streams * 3:
        next(each for each in stream if isinstance(each, comove.Result))
    follow(cluster, "watch", 7)
    next(each for each in streams[0] if isinstance(each, comove.Result))
    assert json.loads(file.read_text())["views"] == {
        "default": START + 3, "tight": START + 2, "": START + 7}


def test_a_crash_at_the_first_result_loses_nothing(cluster):
    def first_result():
        stream = comove.follow(cluster.file, position=cluster.folder / "position")
        return next(each for each in stream if isinstance(each, comove.Result)).version

    cluster.spawn("gen", "--profile", "small", "--history", 0)
    first = first_result()
    wait_for(lambda: (cluster.latest() or {}).get("version", 0) > first + 1)
    assert first_result() == first


@CLIENTS
def test_a_result_that_a_check_has_held_up_is_late(tmp_path, client):
    with NodeCluster(tmp_path, SETTINGS, publisher=2) as cluster:
        cluster.spawn("gen", "--profile", "small", "--history", 0)
        wait_for(lambda: (cluster.latest() or {}).get("late") is False)
        follow(cluster, client, 2, after=None)
        # It forgets the log in which its marks stood, and will start at the newest result.
        file = cluster.folder / "position"
        file.write_text(json.dumps(json.loads(file.read_text()) | {"views": {}, "logs": {}}))
        cluster.running["publisher-1"].send_signal(signal.SIGSTOP)
        if client == "watch":
            stream = map(json.loads, cluster.spawn("watch", "--json", "--position", file).stdout)
        else:
            stream = map(vars, comove.follow(cluster.file, position=file))
        result = next(each for each in stream if "age_ms" in each)
        cluster.running["publisher-1"].send_signal(signal.SIGCONT)
        # The check waits 8 s or more for that publisher.
        assert result["late"] and result["age_ms"] > 7000


@CLIENTS
def test_stale_is_told_at_once_though_history_hangs_too(cluster, client):
    cluster.spawn("gen", "--profile", "small", "--history", 0)
    file = cluster.folder / "position"
    if client == "watch":
        stream = map(json.loads, cluster.spawn("watch", "--json", "--position", file).stdout)
    else:
        stream = map(vars, comove.follow(cluster.file, position=file))
    for _ in range(3):
        next(each for each in stream if "age_ms" in each)
    cluster.running["publisher-1"].send_signal(signal.SIGSTOP)
    thaw = threading.Timer(18, cluster.running["publisher-1"].send_signal, [signal.SIGCONT])
    thaw.start()
    next(each for each in stream if "last_version" in each)
    assert thaw.is_alive()
    thaw.cancel()
    thaw.function(*thaw.args)


def test_a_restore_is_told_to_a_follower_that_is_catching_up(cluster):
    store(cluster, range(60))
    leader = back_up(cluster)
    store(cluster, range(60, 400))
    stream = comove.follow(cluster.file, after=START, position=cluster.folder / "position")
    next(each for each in stream if getattr(each, "version", 0) == START + 100)
    put_back(cluster, leader)
    store(cluster, range(60, 400), "ABCD")
    told = next(each for each in stream
                if isinstance(each, comove.Restored) or getattr(each, "version", 0) > START + 130)
    assert isinstance(told, comove.Restored) and told.after <= START + 60


@CLIENTS
def test_a_follower_that_starts_while_no_result_comes_keeps_its_place(cluster, client):
    store(cluster, range(20))
    wait_for(lambda: cluster.get("/v1/latest")[0] == 503)
    file = cluster.folder / "position"
    if client == "watch":
        watch = cluster.spawn("watch", "--position", file)
    else:
        program = "import comove, sys; list(comove.follow(sys.argv[1], position=sys.argv[2]))"
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        watch = subprocess.Popen([sys.executable, "-c", program, cluster.file, file],
                                 env=environment)
        cluster.adopt(watch)
    wait_for(lambda: file.exists() and json.loads(file.read_text())["views"])
    watch.kill()
    store(cluster, range(20, 40))
    assert follow(cluster, client, 1, after=None)[0]["version"] == START + 21


def test_a_restarted_watch_says_after_which_result_it_is_stale(cluster):
    store(cluster, range(20))
    follow(cluster, "watch", 20)
    watch = cluster.spawn("watch", "--json", "--position", cluster.folder / "position")
    assert json.loads(watch.stdout.readline())["last_version"] == START + 20
