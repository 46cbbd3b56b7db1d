"""Today's binary opens the data that each release wrote. Never change the files in `released`.

To add a release, which takes ten minutes, run this from `tests`:
COMOVE_BINARY=ITS_BINARY python3 -m operations.test_released_formats operations/released/VERSION
"""

import json
import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from support import LocalCluster, json_lines, wait_for
from support.small_market import BANKS, ENERGY, LONERS, START, write_prices

RELEASES = sorted((Path(__file__).parent / "released").iterdir())
VIEWS = ("default", "slow")
SYMBOLS = len(ENERGY + BANKS + LONERS)
RECORDED_S = 40
SEALED = "*/segment-*-*.*"


def feed(cluster, first_s, end_s):
    """Sends those seconds of a market of long ago, and returns the last one's results."""
    prices = write_prices(cluster.folder / "prices.csv", (ENERGY, BANKS), LONERS, end_s)
    header, *rows = prices.read_text().splitlines(keepends=True)
    prices.write_text("".join([header, *rows[first_s:]]))
    cluster.run("feed", prices)
    paths = [f"/v1/results/{START + end_s}?view={view}" for view in VIEWS]
    wait_for(lambda: all(cluster.get(path)[0] == 200 for path in paths))
    return [json.loads(cluster.get(path)[1]) for path in paths]


def replayed(cluster, view, last):
    results = json_lines(cluster.run("replay", "--view", view, "--to", last, "--json").stdout)
    return [[result[key] for key in ("version", "threshold", "digest")] for result in results]


def observe(cluster):
    """What users can see of the recorded seconds."""
    last = START + RECORDED_S
    quotes = cluster.run("export", "quotes").stdout.splitlines()
    seen = {"quotes": quotes[: 1 + RECORDED_S * SYMBOLS], "digests": {}, "history": {}}
    for view in VIEWS:
        seen["digests"][view] = replayed(cluster, view, last)
        status, body = cluster.get(f"/v1/results?from={START}&to={last}&view={view}")
        assert status == 200, body
        seen["history"][view] = json.loads(body)
    return seen


def like(expected, seen):
    """`seen` without the fields that were added after `expected` was recorded."""
    if isinstance(expected, dict):
        return {key: like(value, seen[key]) for key, value in expected.items()}
    if isinstance(expected, list) and len(expected) == len(seen):
        return list(map(like, expected, seen))
    return seen


def restore(release, folder, lost):
    """A copy of the release's cluster on free ports, without the files that match `lost`."""
    shutil.copytree(release, folder, dirs_exist_ok=True)
    for path in list(folder.glob(lost)):
        path.unlink()
    cluster = LocalCluster(folder)
    text = cluster.file.read_text()
    shift = cluster.port - int(re.search(r"http_port = (\d+)", text)[1])
    cluster.file.write_text(re.sub(r"(?<=port = )\d+", lambda old: str(int(old[0]) + shift), text))
    return cluster


@pytest.fixture(params=RELEASES, ids=lambda path: path.name)
def release(request):
    return request.param


@pytest.mark.parametrize("lost", ["nothing", "*/checkpoint", "gateway-[12]/*"])
def test_a_released_cluster_opens_whole_and_goes_on(release, lost, tmp_path):
    expected = json.loads((release / "expected.json").read_text())
    with restore(release, tmp_path, lost) as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        wait_for(lambda: cluster.get(f"/v1/results/{START + RECORDED_S}")[0] == 200)
        assert like(expected, observe(cluster)) == expected

        # Most of this version's window is in the old data.
        for view, result in zip(VIEWS, feed(cluster, RECORDED_S, RECORDED_S + 3)):
            assert result["groups"]
            version, threshold, digest = replayed(cluster, view, result["version"])[-1]
            assert (version, threshold) == (result["version"], result["threshold"])
            assert digest == result["digest"]
        quotes = cluster.run("export", "quotes").stdout.splitlines()
        assert len(quotes) == len(expected["quotes"]) + 3 * SYMBOLS
        assert like(expected, observe(cluster)) == expected


def test_a_released_checkpoint_stands_in_for_dropped_segments(release, tmp_path):
    with restore(release, tmp_path, SEALED) as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        assert {node["version"] for node in cluster.nodes("gateway")} == {START + RECORDED_S}
        assert "threshold = 0.6" in cluster.run("settings").stdout


def record(folder, release):
    flags = "--searchers 1 --window 20 --min-moves 5 --view slow,horizon=2,market_neutral"
    with LocalCluster(folder, *flags.split()) as cluster:
        for first_s, end_s in ((0, 22), (22, 24), (24, 26)):
            feed(cluster, first_s, end_s)
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("threshold = 0.5", "threshold = 0.6", 1))
        cluster.run("settings", "--apply")
        feed(cluster, 26, 30)
        wait_for(lambda: len(list(folder.glob(SEALED))) == 3, seconds=700)
        feed(cluster, 30, 35)
        feed(cluster, 35, RECORDED_S)
        seen = observe(cluster)
    shutil.copytree(folder, release, ignore=shutil.ignore_patterns("*.csv", "*.lock"))
    (release / "expected.json").write_text(json.dumps(seen, indent=0) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch), Path(sys.argv[1]))
