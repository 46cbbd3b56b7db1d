"""`comove views`, and `comove watch` of several views."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.cluster import frozen
from support.small_market import BANKS, ENERGY, start_feed

CASES = json.loads((Path(__file__).parents[1] / "traces/lists/cases.json").read_bytes())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 5]
    with LocalCluster(tmp_path_factory.mktemp("views"), *flags) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(cluster.latest)
        yield cluster


def views(cluster, *words, **options):
    return json.loads(cluster.run("views", *words, "--json", **options).stdout)


def refusal(cluster, *words):
    done = cluster.run("views", *words, check=False)
    assert done.returncode != 0
    return done.stderr


def test_a_view_is_created_found_shown_and_dropped(cluster):
    create = ["views", "create", "oil", "--symbols", ",".join([*ENERGY, "NONE"])]
    for _ in range(2):
        assert "Not seen in the feed: NONE\n" in cluster.run(*create).stdout
    assert "already" in refusal(cluster, "create", "oil", "--symbols", "XOM,CVX,COP")
    assert "whole-market" in refusal(cluster, "create", "default", "--symbols", "XOM,CVX,COP")
    assert "no view oli" in refusal(cluster, "change", "oli", "--robust")
    assert "threshold" in refusal(cluster, "change", "oil", "--threshold", 7)

    wait_for(lambda: views(cluster, "show", "oil").get("proven"))
    shown = cluster.run("views", "show", "oil").stdout
    assert "unknown     NONE\n" in shown and "60 (inherited)" in shown
    assert views(cluster, "list", "--search", "NONE")["id"] == "oil"
    assert "Dropped" in cluster.run("views", "drop", "oil").stdout
    assert "no list view oil" in cluster.run("views", "drop", "oil").stdout
    assert "oil" not in cluster.run("views", "list").stdout


def test_a_change_keeps_the_rest_and_pins_no_default(cluster):
    made = views(cluster, "create", "kept", "--symbols", ",".join(BANKS), "--robust",
                 "--horizon", 2, "--share", "manage:team:rates", "--share", "user:bob")
    view = views(cluster, "change", "kept", "--add", "XOM", "--remove", "C")
    assert view["symbols"] == sorted({*BANKS, "XOM"} - {"C"})
    for field in ("robust", "horizon", "shares", "inherited"):
        assert view[field] == made[field]
    assert view["inherited"] == ["threshold", "window"]

    slip = cluster.run("views", "change", "kept", "--add", "KO", "--unshare", "bob", check=False)
    assert slip.returncode == 1 and 'not shared with "bob"' in slip.stderr
    assert "KO" not in views(cluster, "show", "kept")["symbols"]
    view = views(cluster, "change", "kept", "--threshold", 0.57, "--unshare", "team:rates")
    assert (view["threshold"], view["inherited"]) == (0.57, ["window"])
    assert views(cluster, "change", "kept", "--unshare", "team:rates") == view
    typo = cluster.run("views", "change", "kept", "--unshare", "team:rate", check=False)
    assert typo.returncode == 1
    assert view["shares"] == ["user:bob"]
    view = views(cluster, "change", "kept", "--inherit", "threshold", "--no-robust", "--horizon", 1)
    assert views(cluster, "change", "kept", "--emerging")["market_neutral"]
    back = views(cluster, "change", "kept", "--no-emerging")
    for field in ("threshold", "window", "inherited", "market_neutral", "robust"):
        assert back[field] == view[field]


def test_changes_at_the_same_time_all_count(cluster):
    views(cluster, "create", "raced", "--symbols", ",".join(BANKS))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda symbol: views(cluster, "change", "raced", "--add", symbol), ENERGY))
    assert views(cluster, "show", "raced")["symbols"] == sorted(BANKS + ENERGY)


def test_lists_are_read_as_people_save_them(cluster, tmp_path):
    file = tmp_path / "list.txt"
    create = ["create", "pasted", "--symbols", ",".join(BANKS)]
    views(cluster, *create)
    cases = [case for case in CASES if "column" in case or "R's" in case["name"]]
    for case, encoding in [*((case, "utf-8") for case in cases), (CASES[0], "utf-16")]:
        file.write_bytes(case["text"].encode(encoding))
        change = ["change", "pasted", "--symbols-file", file, "--add", ",".join(BANKS),
                  "--column", case.get("column", "")]
        if "refusal" in case:
            done = cluster.run("views", *change, check=False)
            assert done.returncode == 1 and case["refusal"] in done.stderr, case["name"]
            continue
        view = views(cluster, *change)
        assert view["symbols"] == sorted({*case["symbols"], *BANKS}), case["name"]
    file.write_text("".join(f"{symbol},{7200 + at}\n" for at, symbol in enumerate([*BANKS, "NO"])))
    said = cluster.run("views", "change", "pasted", "--symbols-file", file).stdout
    assert f"{len(BANKS) + 1} symbols" in said and "Unknown symbols: 1\n" in said


def test_watch_gives_each_of_several_views_its_count(cluster):
    views(cluster, "create", "banks", "--symbols", ",".join([*BANKS, "NONE"]))
    watch = ["watch", "--view", "banks", "--view", "default", "--count", 2]
    results = [m for m in json_lines(cluster.run(*watch, "--json").stdout) if m["type"] == "result"]
    assert sorted(result["for"] for result in results) == ["banks", "banks", "default", "default"]
    assert all(result["for"] == result["view"] for result in results)
    assert [r["groups"][0]["members"] for r in results if r["for"] == "banks"] == [BANKS] * 2
    lines = cluster.run(*watch).stdout.splitlines()
    heads = [line for line in lines if line.startswith("banks: ") and "instruments" in line]
    assert len(heads) == 2
    assert all("  proven" in line and "1 UNKNOWN: NONE" in line for line in heads)
    assert not any("NO SEARCHERS" in line for line in heads)


def test_a_change_goes_to_another_publisher_if_the_first_is_silent(cluster):
    with frozen(cluster.nodes("publisher")[:1]):
        assert views(cluster, "create", "moved", "--symbols", ",".join(BANKS))["symbols"] == BANKS


def test_watch_follows_more_views_than_a_shell_allows_open_files(cluster):
    names = [f"many{number}" for number in range(20)]
    for name in names:
        views(cluster, "create", name, "--symbols", "XOM,CVX,COP")
    words = [BINARY, "watch", "--view", ",".join(names), "--count", 1, "--json"]
    done = comove("--nofile=20:", *words, "--cluster", cluster.file, binary="prlimit", timeout=60)
    assert {message["for"] for message in json_lines(done.stdout)} == set(names)
