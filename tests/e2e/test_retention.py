"""What is left of a real cluster's past once its quotes, or all of it, have been given up."""

import json
import re
import shutil
from pathlib import Path
from subprocess import PIPE, Popen

import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for

START = 1_700_000_000
SECONDS = 1200
LAST = START + SECONDS
FLAGS = ["--threshold", 0.4, "--searchers", 2, "--window", 60]
REPLAY = ["replay", "--json", "--effort", 0.01]


def digests(output):
    return [(m["version"], m["digest"]) for m in json_lines(output) if m["type"] == "result"]


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """A file whose quotes fill more than one segment of the log."""
    path = tmp_path_factory.mktemp("market") / "quotes.csv.zst"
    comove("gen", "--profile", "small", "--rate", 20_000, "--history", 0, "--seconds", SECONDS,
           "--start", START, "--out", path)
    return path


def feed_thin_market(cluster, folder, start, seconds):
    """Returns the result of its last version."""
    path = folder / f"{start}.csv"
    comove("gen", "--profile", "small", "--rate", 1000, "--history", 0, "--seconds", seconds,
           "--start", start, "--out", path)
    return feed(cluster, path, start + seconds)


def edit(cluster, key, old, new):
    text = cluster.file.read_text()
    assert f"\n{key} = {old}\n" in text
    cluster.file.write_text(text.replace(f"\n{key} = {old}\n", f"\n{key} = {new}\n"))


def restart_with(cluster, key, value):
    cluster.stop()
    edit(cluster, key, 0, value)
    cluster.start()


def feed(cluster, path, last=LAST):
    cluster.run("feed", path, "--line", path.name)
    return wait_for(lambda: (result := cluster.latest()) and result["version"] == last and result)


def fill(cluster, folder, market):
    """Returns the digest of every version."""
    # A file's quotes are stored far ahead of its seals, so the first segment might hold no seal.
    feed_thin_market(cluster, folder, START - 200, 200)
    feed(cluster, market)
    return digests(cluster.run(*REPLAY).stdout)


def folders(cluster):
    return [Path(node["data"]) for node in cluster.nodes("gateway")]


def wait_until_one_segment_is_left(cluster):
    """Only the open one, or the sealed one before it that holds the newest window."""
    def is_done(folder):
        names = sorted(path.name for path in folder.glob("segment-*"))
        return len(names) <= 2 and not names[0].startswith("segment-0000000000000001.")
    wait_for(lambda: all(map(is_done, folders(cluster))))


def browse(cluster):
    version = START - 100
    result = json.loads(cluster.get(f"/v1/results/{version}")[1])
    paths = [f"/v1/results/{version}/groups/{result['groups'][0]['id']}",
             f"/v1/events?from={START - 200}&to={START + 200}", "/v1/range"]
    answers = [cluster.get(path) for path in paths]
    assert [status for status, _ in answers] == [200] * len(paths), answers
    bodies = [json.loads(body) for _, body in answers]
    # Its second part changes whenever all gateways have been down.
    bodies[-1]["log"] = bodies[-1]["log"].partition("-")[0]
    return result["digest"], result["groups"], bodies


def test_history_outlives_its_quotes(tmp_path, market):
    with LocalCluster(tmp_path / "data", *FLAGS) as cluster:
        whole = fill(cluster, tmp_path, market)
        before = browse(cluster)
        quotes = cluster.run("export", "quotes").stdout

        # This replay stalls on its full pipe, so thinning overtakes it.
        command = map(str, [BINARY, *REPLAY, "--cluster", cluster.file])
        with Popen(list(command), stdout=PIPE, stderr=PIPE, text=True) as overtaken:
            first_line = overtaken.stdout.readline()
            restart_with(cluster, "retention_quote_bytes", 1)
            wait_until_one_segment_is_left(cluster)
            assert digests(first_line + overtaken.stdout.read()) == whole
            assert "quotes that were being read" in overtaken.stderr.read()
        assert overtaken.returncode == 0

        wiped = folders(cluster)[0]
        cluster.stop()
        shutil.rmtree(wiped)
        cluster.start()
        wait_for(lambda: all(node["state"] == "ready" for node in cluster.nodes("gateway")))
        assert list(wiped.glob("history-*"))

        assert browse(cluster) == before
        assert digests(cluster.run(*REPLAY, "--stored-returns").stdout) == whole
        replay, export = cluster.run(*REPLAY), cluster.run("export", "quotes")

    assert digests(replay.stdout) == whole
    rest = export.stdout.partition("\n")[2]
    assert 0 < len(rest) < len(quotes) * 0.9 and quotes.endswith(rest)
    said = r"retention has dropped the quotes up to version (\d+)"
    [dropped] = re.findall(said, export.stderr)
    assert re.findall(said, replay.stderr) == [dropped]
    assert START <= int(dropped) < int(rest.partition("\n")[0].rpartition(",")[2])


def test_an_export_of_a_list_views_events_says_that_results_are_deleted(tmp_path, market):
    with LocalCluster(tmp_path / "data", *FLAGS) as cluster:
        cluster.run("views", "create", "mine", "--symbols", "A,B,C")
        fill(cluster, tmp_path, market)
        export = ["export", "events", "--view", "mine", "--from", START]
        assert cluster.run(*export).stderr == ""
        restart_with(cluster, "retention_bytes", 1)
        wait_until_one_segment_is_left(cluster)
        assert "results are deleted" in cluster.run(*export).stderr


def test_a_replay_has_only_whole_windows_and_goes_on_after_a_longer_one(tmp_path, market):
    # The market's first returns start from the thin market's last prices, so both are replayed.
    fed = tmp_path / "fed"
    fed.mkdir()
    shutil.copy(market, fed)
    with LocalCluster(tmp_path / "data", *FLAGS) as cluster:
        whole = fill(cluster, fed, market)
        restart_with(cluster, "retention_bytes", 1)
        wait_until_one_segment_is_left(cluster)
        rest = cluster.run(*REPLAY)
        left = digests(rest.stdout)
        assert "retention" in rest.stderr and 0 < len(left) < len(whole)
        as_file = digests(comove(*REPLAY, fed, "--threshold", 0.4, "--window", 60).stdout)
        assert whole == as_file
        assert left == whole[-len(left):]
        refused = cluster.run("export", "graph", "--version", left[0][0] - 1, check=False)
        assert refused.returncode == 1 and "retention" in refused.stderr

        # The new window reaches back before the oldest step that is left.
        edit(cluster, "window", 60, 3000)
        cluster.run("settings", "--apply")
        live = feed_thin_market(cluster, tmp_path, LAST, 30)
        replayed = digests(cluster.run(*REPLAY).stdout)

    assert replayed[:len(left)] == left
    assert [version for version, _ in replayed[len(left):]] == list(range(LAST + 1, LAST + 31))
    assert replayed[-1] == (live["version"], live["digest"])
