"""Today's binary opens the books and alerts in `released`, whose files are never changed.

Each folder has a stopped cluster and a backup of its archive. In its past are list views, of which
one is residual, a table of factors, books with trades, rules, a destination and their alerts. It
was recorded live, under a clock that was set back to the small market's time.

To add a release, which takes a minute, run this from `tests`:
COMOVE_BINARY=ITS_BINARY python3 -m operations.test_released_books operations/released/X.Y.Z-books
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from e2e.test_feeding_whole import SLOW_CLOCK
from operations.test_released_formats import RELEASED, like, replayed, restore
from support import LocalCluster, wait_for
from support import restoring
from support.api import ask
from support.small_market import BANKS, ENERGY, START, write_prices

RELEASES = sorted(RELEASED.glob("*-books"))
SECONDS = 55
LONERS = [f"L{number:02}" for number in range(30)]
LISTS = {
    "desk": {"symbols": ENERGY + BANKS},
    "rising": {"symbols": ENERGY + LONERS[:6], "emerging": True},
    "sides": {"symbols": BANKS + LONERS[:6], "residual": True},
}
VIEWS = ("default", "unwinds", *LISTS)
RULES = {
    "crowded": {"when": "share", "book": "alpha", "above": 0.5},
    "exposed": {"when": "sensitivity", "above": 1, "view": "desk"},
    "losing": {"when": "pnl", "above": 1, "steps": 2},
    "quiet": {"when": "crowd", "size": 40, "view": "unwinds"},
}


def answer(cluster: LocalCluster, path: str, method: str = "GET", body: dict | None = None) -> dict:
    status, said, _ = wait_for(lambda: (got := ask(cluster, method, path, body))[0] != 503 and got)
    assert status in (200, 201), (path, said)
    return said


def prices(cluster: LocalCluster, first_s: int, end_s: int, first_time: int) -> Path:
    path = write_prices(cluster.folder / "prices.csv", (ENERGY, BANKS), LONERS, end_s)
    header, *rows = path.read_text().splitlines(keepends=True)
    path.write_text(header + "".join(f"{second},{row.split(',', 1)[1]}"
                                     for second, row in enumerate(rows[first_s:], first_time)))
    return path


def await_results(cluster: LocalCluster, version: int) -> None:
    paths = [f"/v1/results/{version}?view={view}" for view in VIEWS]
    wait_for(lambda: all('"digest"' in cluster.get(path)[1] for path in paths))


def observe(cluster: LocalCluster, marks: dict[str, int]) -> dict:
    """What users can see of the recorded seconds. `marks` has three versions and the last alert."""
    def fields(path: str, *keys: str) -> dict:
        found = answer(cluster, path)
        return {key: found[key] for key in keys if key in found}

    def recorded(path: str) -> list[dict]:
        return [it for it in answer(cluster, path)["alerts"] if it["id"] <= marks["alert"]]

    last = marks["last"]
    await_results(cluster, last)
    span = f"from={START}&to={last}"
    group = answer(cluster, f"/v1/results/{last}")["groups"][0]["id"]
    return {
        "quotes": [row for row in cluster.run("export", "quotes").stdout.splitlines()[1:]
                   if int(row.split(",")[0]) < last * 10**9],
        "digests": {view: replayed(cluster, view, last) for view in VIEWS},
        "history": {view: answer(cluster, f"/v1/results?{span}&view={view}") for view in VIEWS},
        "events": answer(cluster, f"/v1/events?{span}&view=desk")["events"],
        "factors": cluster.run("factors", "show", "--csv").stdout,
        "views": {name: fields(f"/v1/views/{name}", *given) for name, given in LISTS.items()},
        "books": [answer(cluster, f"/v1/books/{name}?version={marks[mark]}")["positions"]
                  for name in ("alpha", "beta") for mark in ("put", "traded", "last")],
        "gains": answer(cluster, f"/v1/pnl?from={marks['put']}&to={last}")["books"],
        "exposure": answer(cluster, f"/v1/results/{last}/groups/{group}/exposure")["books"],
        "rules": {name: fields(f"/v1/rules/{name}", *given) for name, given in RULES.items()},
        "destination": fields("/v1/destinations/pager", "kind", "url"),
        "alerts": recorded("/v1/alerts?after=0"),
        "inbox": [[it["id"], it["state"]] for it in recorded("/v1/inbox")],
    }


@pytest.mark.parametrize("release", RELEASES, ids=lambda path: path.name)
@pytest.mark.parametrize("lost", ["nothing", "*/checkpoint", "gateway-?/*"])
def test_a_released_cluster_keeps_its_books_rules_and_alerts(
        release: Path, lost: str, tmp_path: Path) -> None:
    expected = json.loads((release / "expected.json").read_text())
    marks, seen = expected["marks"], expected["seen"]
    cluster = restore(release, tmp_path, lost)
    if lost == "gateway-?/*":
        cluster.run(*restoring.restore_words(cluster, [tmp_path / "backup"]))
        cluster.founds = True
    with cluster:
        assert like(seen, observe(cluster, marks)) == seen

        # Most of this version's window is in the old data.
        answer(cluster, "/v1/books/beta", "PATCH", {"positions": {"C": 7}})
        cluster.run("feed", prices(cluster, SECONDS, SECONDS + 3, marks["last"] + 1),
                    "--line", "later")
        await_results(cluster, version := marks["last"] + 4)
        for view in VIEWS:
            digest = answer(cluster, f"/v1/results/{version}?view={view}")["digest"]
            assert replayed(cluster, view, version)[-1][::2] == [version, digest]
        assert answer(cluster, "/v1/books/beta")["positions"] == seen["books"][-1] | {"C": 7}
        assert like(seen, observe(cluster, marks)) == seen

        cluster.run("upgrade", "finish")
        answer(cluster, "/v1/books", "PATCH", {"books": {"beta": {"C": 8}}})
        answer(cluster, "/v1/books/beta", "PATCH", {"positions": {"D": 9}})
        added = {"C": 8, "D": 9}
        assert answer(cluster, "/v1/books/beta")["positions"] == seen["books"][-1] | added
        assert like(seen, observe(cluster, marks)) == seen


def set_clock_back(folder: Path, second: int) -> None:
    """Makes it that second of the small market, for the programs that are started from now on."""
    source, changes = re.subn(r"-= \d+", f"-= {int(time.time()) - START - second}", SLOW_CLOCK)
    assert changes == 1
    shim = folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=source.encode(),
                   check=True)
    os.environ["LD_PRELOAD"] = str(shim)


def fill(cluster: LocalCluster) -> dict[str, int]:
    """Plays the market up to the last version, and returns the marks."""
    def later() -> int:
        restoring.goes_on(cluster, 3)
        return restoring.newest(cluster)

    model = cluster.folder / "model.csv"
    model.write_text("symbol,market\n" + "".join(f"{it},1\n" for it in ENERGY + BANKS + LONERS))
    cluster.run("factors", "load", model)
    for name, given in LISTS.items():
        answer(cluster, f"/v1/views/{name}", "PUT", given)
    answer(cluster, "/v1/destinations/pager", "PUT",  # No rule sends to it.
           {"kind": "webhook", "url": "https://pager.invalid/hook", "secret": "x" * 16})
    file = prices(cluster, 0, SECONDS, START)
    feed = cluster.spawn("feed", file, "--live-from", START + 30, "--from-start")
    wait_for(lambda: restoring.newest(cluster) > START + 35)
    answer(cluster, "/v1/books/alpha", "PUT", {"positions": {"XOM": 9e6, "JPM": -1e6}})
    answer(cluster, "/v1/books/beta", "PUT", {"positions": {"GS": 2e6, "NONE": 5}})
    for name, given in RULES.items():
        answer(cluster, f"/v1/rules/{name}", "PUT", given)
    marks = {"put": later()}
    answer(cluster, "/v1/books", "PATCH", {"books": {"alpha": {"CVX": 1e6}, "beta": {"GS": -3e6}}})
    marks["traded"] = later()
    answer(cluster, "/v1/books/alpha", "PUT", {"positions": {"APA": 4e6, "L00": 1e6}})
    wait_for(lambda: {"crowded", "exposed", "losing"}
             <= {it["rule"] for it in answer(cluster, "/v1/alerts?after=0")["alerts"]})
    cluster.run("alerts", "acknowledge", "--rule", "crowded")
    later()
    assert feed.wait(60) == 0
    last_row = cluster.run("export", "quotes").stdout.splitlines()[-1]
    marks["last"] = int(last_row.split(",")[0]) // 10**9
    await_results(cluster, marks["last"])
    marks["alert"] = answer(cluster, "/v1/alerts?after=0")["last"]
    return marks


def record(scratch: Path, release: Path) -> None:
    set_clock_back(scratch, 30)
    flags = "--searchers 1 --window 20 --min-moves 5 --view unwinds,residual".split()
    with LocalCluster(scratch / "cluster", *flags) as cluster:
        marks = fill(cluster)
        expected = {"marks": marks, "seen": observe(cluster, marks)}
        cluster.stop()
        unwanted = shutil.ignore_patterns("*.csv", "*.lock", "publisher-*", "born")
        shutil.copytree(cluster.folder, release, ignore=unwanted)

        # The folders have no archive, since that would be named by its path.
        cluster.start()
        cluster.run("archive", "set", "--to", restoring.place(scratch, "archive"), "--every", 1)
        cluster.run("backup", "--to", backup := restoring.place(scratch, "backup"))
    shutil.copytree(backup, release / "backup")
    (release / "expected.json").write_text(json.dumps(expected, indent=0) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        record(Path(folder), Path(sys.argv[1]))
