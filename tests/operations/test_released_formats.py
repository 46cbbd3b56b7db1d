"""Today's binary opens the data that each release wrote. Never change the files in `released`.

To add a release, which takes ten minutes, run this from `tests`:
COMOVE_BINARY=ITS_BINARY python3 -m operations.test_released_formats operations/released/VERSION

A folder named VERSION-aged takes twenty. Its oldest quotes have been thinned away, which leaves
history files, and one of its gateways has been replaced. From 0.4.0 on, a folder has a site with a
declared line, and each of its logs has twins. The main log of 0.5.0 has been restored from a
backup, and a line has moved from each of its logs to the other.
"""

import itertools
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support import LocalCluster, json_lines, wait_for
from support.cluster import BINARY
from support.small_market import BANKS, ENERGY, LONERS, START, write_prices

RELEASED = Path(__file__).parent / "released"
SECURED_RELEASES = sorted(RELEASED.glob("*-secured"))
RELEASES = sorted([*RELEASED.glob("*[0-9]"), *RELEASED.glob("*-aged")])
VIEWS = ("default", "slow")
SYMBOLS = len(ENERGY + BANKS + LONERS)
SEALED = "*/segment-*-*.*"
# A changed roster names its gateways' ports, so an aged cluster always runs on this block.
AGED_PORT = 19_300
# The seconds that each line carries in a folder with a site. Those from 40 on are not recorded.
SITE_LINE = {"east": [24, 25, 35, 36]}
TWINS = {"nyse": [22, 23, 30, 31, 32, 40], "east-twins": [26, 27, 33, 34, 41]}
# Each is fed one file that grows. After their first seconds, `tse` and `ose` change logs.
MOVED = {"tse": [28, 37], "ose": [29, 38]}


def is_aged(release):
    return release.name.endswith("-aged")


def recorded_s(release):
    return 70 if is_aged(release) else 40


def has_site(release):
    return release.name >= "0.4.0"


def has_moves(release):
    return release.name == "0.5.0"


def send_as_twin(cluster, line, header, rows):
    """Sends the line's rows from its very first, as a twin that has come back does."""
    quotes = [
        (row.split(",")[0], *quote)
        for second, row in enumerate(rows) if second in TWINS[line]
        for quote in zip(header.strip().split(",")[1:], row.strip().split(",")[1:])
    ]
    text = "".join(f"{n},{','.join(quote)}\n" for n, quote in enumerate(quotes, 1))
    flags = f"feed - --follow --numbered --twin day --line {line} --cluster {cluster.file}"
    sent = subprocess.run([BINARY, *flags.split()], input="seq,time,symbol,price\n" + text,
                          text=True, stderr=subprocess.PIPE, timeout=120)
    # Format 3 does not say which numbers a run has, and a checkpoint of format 4 has no hashes
    # of its quotes. No copy of those can be acknowledged.
    if sent.returncode != 0:
        recorded = SYMBOLS * sum(second < 40 for second in TWINS[line])
        reasons = f"no longer knows which numbers below {recorded + 1} ", "too long ago to compare"
        assert any(reason in sent.stderr for reason in reasons)
        assert f"the cluster refused {recorded} quotes" in sent.stderr


def file_of(cluster, seconds):
    prices = write_prices(cluster.folder / "own.csv", (ENERGY, BANKS), LONERS, max(seconds) + 1)
    header, *rows = prices.read_text().splitlines(keepends=True)
    prices.write_text("".join([header, *(rows[second] for second in seconds)]))
    return prices


def feed(cluster, first_s, end_s, line="default"):
    """Sends those seconds of a market of long ago, and returns the last one's results."""
    prices = write_prices(cluster.folder / "prices.csv", (ENERGY, BANKS), LONERS, end_s)
    header, *rows = prices.read_text().splitlines(keepends=True)
    if line in TWINS:
        send_as_twin(cluster, line, header, rows)
    elif line in MOVED:
        cluster.run("feed", file_of(cluster, [s for s in MOVED[line] if s < end_s]), "--line", line)
    else:
        prices.write_text("".join([header, *rows[first_s:]]))
        cluster.run("feed", prices, "--line", line)
    paths = [f"/v1/results/{START + end_s}?view={view}" for view in VIEWS]
    wait_for(lambda: all(cluster.get(path)[0] == 200 for path in paths))
    return [json.loads(cluster.get(path)[1]) for path in paths]


def replayed(cluster, view, last):
    results = json_lines(cluster.run("replay", "--view", view, "--to", last, "--json").stdout)
    return [[result[key] for key in ("version", "threshold", "digest")] for result in results]


def observe(cluster, release):
    """What users can see of the recorded seconds. Either kind of folder has 40 s of quotes."""
    last = START + recorded_s(release)
    header, *quotes = cluster.run("export", "quotes").stdout.splitlines()
    quotes = [quote for quote in quotes if int(quote.split(",")[0]) < last * 10**9]
    seen = {"quotes": [header, *quotes], "digests": {}, "history": {}}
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
    cluster = LocalCluster(folder, port=AGED_PORT if is_aged(release) else None)
    cluster.founds = lost.startswith("gateway-[") and lost.endswith("/*")  # That is a restore.
    text = cluster.file.read_text()
    shift = cluster.port - int(re.search(r"http_port = (\d+)", text)[1])
    cluster.file.write_text(re.sub(r"(?<=port = )\d+", lambda old: str(int(old[0]) + shift), text))
    return cluster


@pytest.fixture(params=RELEASES, ids=lambda path: path.name)
def release(request):
    return request.param


@pytest.mark.parametrize("lost", ["nothing", "*/checkpoint", "gateway-[12]/*"])
def test_a_released_cluster_opens_whole_and_goes_on(release, lost, tmp_path):
    if is_aged(release) and lost == "*/checkpoint":
        lost = "gateway-[12]/checkpoint"  # A thinned log cannot be replayed from its beginning.
    expected = json.loads((release / "expected.json").read_text())
    with restore(release, tmp_path, lost) as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        wait_for(lambda: cluster.get(f"/v1/results/{START + recorded_s(release)}")[0] == 200)
        assert like(expected, observe(cluster, release)) == expected

        # Most of this version's window is in the old data.
        for view, result in zip(VIEWS, feed(cluster, recorded_s(release), recorded_s(release) + 3)):
            assert result["groups"]
            version, threshold, digest = replayed(cluster, view, result["version"])[-1]
            assert (version, threshold) == (result["version"], result["threshold"])
            assert digest == result["digest"]
        quotes = cluster.run("export", "quotes").stdout.splitlines()
        assert len(quotes) == len(expected["quotes"]) + 3 * SYMBOLS
        assert like(expected, observe(cluster, release)) == expected


def test_a_released_checkpoint_stands_in_for_dropped_segments(release, tmp_path):
    with restore(release, tmp_path, SEALED) as cluster:
        wait_for(lambda: all(node["ready"] for node in cluster.nodes("gateway")))
        expected = {(None, START + recorded_s(release))}
        if has_site(release):
            last = MOVED["tse"] if has_moves(release) else SITE_LINE["east"]
            expected.add(("east", START + last[-1] + 1))
        assert {(node["site"], node["version"]) for node in cluster.nodes("gateway")} == expected
        assert "threshold = 0.6" in cluster.run("settings").stdout


@pytest.mark.parametrize("release", filter(has_site, RELEASES), ids=lambda path: path.name)
@pytest.mark.parametrize("lost", ["nothing", "*/checkpoint"])
def test_released_twins_come_back_and_store_nothing_twice(release, lost, tmp_path):
    expected = json.loads((release / "expected.json").read_text())
    with restore(release, tmp_path, lost) as cluster:
        feed_in_turns(cluster, release, 40, 42)
        quotes = cluster.run("export", "quotes").stdout.splitlines()
        assert len(quotes) == len(expected["quotes"]) + 2 * SYMBOLS


@pytest.mark.parametrize("release", filter(has_moves, RELEASES), ids=lambda path: path.name)
@pytest.mark.parametrize("lost", ["nothing", "*/checkpoint"])
def test_released_files_go_on_and_store_nothing_twice(release, lost, tmp_path):
    def stored():
        quotes = cluster.run("export", "quotes").stdout.splitlines()[1:]
        return sorted(tuple(quote.split(",")[:2]) for quote in quotes)

    last_files = MOVED | {"east": SITE_LINE["east"][2:], "default": [39]}
    with restore(release, tmp_path, lost) as cluster:
        before = stored()
        assert len(set(before)) == len(before) == 40 * SYMBOLS
        for line, seconds in last_files.items():
            cluster.run("feed", file_of(cluster, seconds), "--line", line)
        for line, seconds in ("default", range(22)), ("east", SITE_LINE["east"][:2]):
            cluster.run("feed", file_of(cluster, seconds), "--line", line, check=False)
        # A producer may still have the cluster file from before the moves.
        edit(cluster, '"tse"', '"ose"')
        for line, seconds in MOVED.items():
            cluster.run("feed", file_of(cluster, seconds), "--line", line, check=False)
        edit(cluster, '"ose"', '"tse"')
        assert stored() == before

        for new, (line, seconds) in enumerate(last_files.items(), 40):
            cluster.run("feed", file_of(cluster, [*seconds, new]), "--line", line)
        after = stored()
        assert len(set(after)) == len(after) == 44 * SYMBOLS


def replace_gateway(cluster, number, port, folder):
    """Moves a gateway to another port, with a new data folder in `folder`."""
    name = f"gateway-{number}"
    command = cluster.spawn("gateways", "replace", name, "127.0.0.1", "--port", port)
    assert "now lists" in command.stdout.readline()
    cluster.spawn("node", "--name", name, "--data", folder / name)
    assert command.wait(60) == 0


def adopt_folders(cluster, folder):
    """Gives a stopped cluster the data folders of its new gateways."""
    for new in list(folder.iterdir()):
        shutil.rmtree(cluster.folder / new.name)
        new.rename(cluster.folder / new.name)
    folder.rmdir()


def edit(cluster, old, new):
    text = cluster.file.read_text()
    assert old in text
    cluster.file.write_text(text.replace(old, new, 1))


def feed_in_turns(cluster, release, first_s, end_s):
    """As feed(), with each second on the line that carries it."""
    def line_of(second):
        lines = SITE_LINE | TWINS if has_site(release) else {}
        lines |= MOVED if has_moves(release) else {}
        return next((line for line, seconds in lines.items() if second in seconds), "default")

    for line, turn in itertools.groupby(range(first_s, end_s), line_of):
        seconds = list(turn)
        results = feed(cluster, seconds[0], seconds[-1] + 1, line)
    return results


def restore_main_log(cluster, second):
    """Backs the main log up, feeds it that second, and takes it back to the backup."""
    backup = cluster.folder / "backup"
    cluster.stop()
    shutil.copytree(cluster.folder / "gateway-1", backup)
    cluster.start()
    feed(cluster, second, second + 1)
    cluster.stop()
    for gateway in list(cluster.folder.glob("gateway-*")):
        shutil.rmtree(gateway)
    backup.rename(cluster.folder / "gateway-1")
    cluster.start()


def record(folder, release):
    flags = "--searchers 1 --window 20 --min-moves 5 --view slow,horizon=2,market_neutral"
    if has_site(release):
        flags += " --site east=ose --line east"
    start_s = recorded_s(release) - 40
    with LocalCluster(folder, *flags.split(), port=AGED_PORT if start_s else None) as cluster:
        if is_aged(release):
            feed(cluster, 0, start_s)
            wait_for(lambda: len(list(folder.glob(SEALED))) == 3, seconds=700)
        for first_s, end_s in ((0, 22), (22, 24), (24, 26)):
            feed_in_turns(cluster, release, start_s + first_s, start_s + end_s)
        edit(cluster, "threshold = 0.5", "threshold = 0.6")
        cluster.run("settings", "--apply")
        feed_in_turns(cluster, release, start_s + 26, start_s + 30)
        if has_moves(release):
            restore_main_log(cluster, 30)
            edit(cluster, '"ose"', '"tse"')
        sealed = len(list(folder.glob(SEALED))) + len(cluster.nodes("gateway"))
        wait_for(lambda: len(list(folder.glob(SEALED))) == sealed, seconds=700)
        feed_in_turns(cluster, release, start_s + 30, start_s + 35)
        feed_in_turns(cluster, release, start_s + 35, start_s + 40)
        if not is_aged(release):
            seen = observe(cluster, release)
    if is_aged(release):
        seen = age(folder, release)
    shutil.copytree(folder, release, ignore=shutil.ignore_patterns("*.csv", "*.lock", "born"))
    (release / "expected.json").write_text(json.dumps(seen, indent=0) + "\n")


def age(folder, release):
    """Thins the first segment away, replaces a gateway, and returns what users then see."""
    cluster = LocalCluster(folder, port=AGED_PORT)
    edit(cluster, "retention_quote_bytes = 0", "retention_quote_bytes = 1")
    with cluster:
        wait_for(lambda: len(list(folder.glob("*/history-*"))) == 3)
        replace_gateway(cluster, 2, cluster.port + 40, folder / "new")
        seen = observe(cluster, release)
    adopt_folders(cluster, folder / "new")
    return seen


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch), Path(sys.argv[1]))
