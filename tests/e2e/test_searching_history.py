"""Searches and partial exports give what a scan of everything gives."""

import itertools
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.faithful import digests
from support.made_market import START, link, names_of, noise, prices_of, write_quotes
from support.nodes import NodeCluster

STEPS = 2300  # Over two periods of the index.
NAMES = names_of(40)


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("history")
    returns = noise(STEPS, len(NAMES))
    link(returns, slice(0, 5), 0.9)
    link(returns, slice(5, 11), 0.5)
    link(returns, slice(12, 24), 0.9, since=400, until=800)
    link(returns, slice(24, 36), 0.9, since=1200, until=1700)
    with LocalCluster(folder / "cluster", "--searchers", 1, "--window", 60) as cluster:
        cluster.run("feed", write_quotes(folder / "q.csv", prices_of(returns)))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + STEPS)
        yield cluster, json_lines(cluster.run("export", "results").stdout)


def group_of(result, symbols, at_least=None):
    return next((group["id"] for group in result["groups"]
                 if len(set(symbols) & set(group["members"])) >= (at_least or len(symbols))), None)


def scan(results, symbols, at_least=None):
    runs = itertools.groupby(results, lambda result: group_of(result, symbols, at_least))
    spells = [(group, [result["version"] for result in run]) for group, run in runs]
    return [{"from": versions[0], "to": versions[-1], "group": group}
            for group, versions in reversed(spells) if group is not None]


def search(cluster, symbols, first, last):
    """Asks again while the index is still being made."""
    named = "&".join(f"symbol={symbol}" for symbol in symbols)

    def whole():
        answer = get(cluster, f"/v1/groups?{named}&from={first}&to={last}&limit=10000")
        return answer["earlier"] is None and answer

    return wait_for(whole)["spells"]


def test_spells_are_those_of_the_results_also_after_damage_to_the_index(recorded):
    cluster, results = recorded
    assert len(scan(results, NAMES[5:7])) > 10
    for _ in range(2):
        for symbols in NAMES[:2], NAMES[5:7], NAMES[5:9], NAMES[12:13], NAMES[::12], ["NONE"]:
            for some in results, results[500:1900]:
                found = search(cluster, symbols, some[0]["version"], some[-1]["version"])
                assert found == scan(some, symbols)
        [volume] = cluster.folder.glob("publisher-1/index-*.spells")
        volume.write_bytes(volume.read_bytes()[:-300])

    path = f"/v1/groups?symbol={NAMES[5]}&symbol={NAMES[6]}&limit=3&to="
    search(cluster, NAMES[5:7], 0, results[-1]["version"])
    newest = get(cluster, path + str(results[-1]["version"]))
    older = get(cluster, path + str(newest["earlier"]))
    assert newest["spells"] + older["spells"] == scan(results, NAMES[5:7])[:6]
    assert cluster.get("/v1/groups")[0] == 400


def test_events_of_a_symbol(recorded):
    cluster, results = recorded
    by_version = {result["version"]: result for result in results}
    every = get(cluster, f"/v1/events?from={START}")["events"]
    assert every == [event for result in results for event in result["events"]]
    for symbol in NAMES[20], NAMES[30]:
        own = [e for e in every if group_of(by_version[e["listed_at"]], [symbol]) == e["id"]]
        assert 0 < len(own) < len(every)
        assert get(cluster, f"/v1/events?from={START}&symbol={symbol}")["events"] == own


def test_spells_of_most_symbols_from_the_command_line(recorded):
    cluster, results = recorded
    symbols, last = NAMES[5:11], results[-1]["version"]
    expected = scan(results, symbols, 4)
    assert len(expected) > 10 and expected != scan(results, symbols)
    listed = cluster.run("groups", *symbols, "--at-least", 4, "--to", last, "--json")
    assert json_lines(listed.stdout) == expected
    assert cluster.get("/v1/groups?symbol=A&symbol=B&at_least=1")[0] == 400


def test_a_long_range_has_the_events_and_gaps_of_its_parts(recorded):
    cluster, results = recorded
    first, last = START - 5000, results[-1]["version"]
    parts = [get(cluster, f"/v1/events?from={start}&to={min(last, start + 499)}")
             for start in range(first, last + 1, 500)]

    def causes(gaps):
        return [(at, gap["cause"]) for gap in gaps for at in range(gap["from"], gap["to"] + 1)]

    for _ in range(3):
        whole = get(cluster, f"/v1/events?from={first}&to={last}")
        assert whole["events"] == [event for part in parts for event in part["events"]]
        assert causes(whole["gaps"]) == causes(gap for part in parts for gap in part["gaps"])
        assert len(whole["gaps"]) == len({gap["cause"] for gap in whole["gaps"]})
        [volume] = cluster.folder.glob("publisher-1/index-*.events")
        volume.write_bytes(volume.read_bytes()[:-1])
    assert cluster.get(f"/v1/events?from={START - 100_000}&to={START}")[0] == 400


def test_a_range_of_a_replay_and_of_an_export(recorded):
    cluster, _ = recorded
    span = "--from", START + 2000, "--to", START + 2010
    whole = digests(cluster.run("replay", "--json", "--effort", 0.01))
    part = digests(cluster.run("replay", "--json", *span))
    assert part == {version: whole[version] for version in range(span[1], span[3] + 1)}

    header, *rows = cluster.run("export", "quotes").stdout.splitlines()
    wanted = [row for row in rows if row.split(",")[1] in NAMES[:2]
              and span[1] <= int(row.split(",")[4] or 0) <= span[3]]
    exported = cluster.run("export", "quotes", *span, "--symbols", ",".join(NAMES[:2])).stdout
    assert wanted and exported.splitlines() == [header, *wanted]


def test_the_index_outlives_a_restart_but_not_a_restore(tmp_path):
    def feed(name, steps, crowd):
        returns = noise(STEPS, 12)
        link(returns, crowd, 0.95, since=100)
        cluster.run("feed", write_quotes(tmp_path / name, prices_of(returns[:steps])))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + steps)

    def crowds():
        events = get(cluster, f"/v1/events?from={START - 5000}")["events"]
        spells = [search(cluster, pair, START + 1100, START + 1100)
                  for pair in (NAMES[:2], NAMES[10:12])]
        return [event["sample"][0] for event in events], list(map(len, spells))

    def written():
        return {file: file.stat().st_mtime_ns for file in cluster.folder.glob("*-1/index-*")}

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        feed("q.csv", 50, slice(0, 8))
        cluster.stop()
        shutil.copytree(cluster.folder / "gateway-1", tmp_path / "backup")
        cluster.start()
        feed("q.csv", STEPS, slice(0, 8))
        assert crowds() == ([NAMES[0]], [1, 0])
        search(cluster, NAMES[:2], 0, START + STEPS)  # So that nothing is left to index.
        files = written()
        cluster.stop()
        cluster.start()
        assert crowds() == ([NAMES[0]], [1, 0]) and files and written() == files
        cluster.stop()
        for gateway in list(cluster.folder.glob("gateway-*")):
            shutil.rmtree(gateway)
        (tmp_path / "backup").rename(cluster.folder / "gateway-1")
        cluster.founds = True
        cluster.start()
        feed("q.csv", STEPS, slice(4, 12))
        assert crowds() == ([NAMES[4]], [0, 1])


def test_a_publisher_with_an_empty_folder_copies_the_index_from_the_other(tmp_path):
    returns = noise(STEPS, 12)
    link(returns, slice(0, 8), 0.95, since=100)

    def answers():
        spells = search(cluster, NAMES[:2], 0, START + STEPS)
        return spells, get(cluster, f"/v1/events?from={START - 5000}")["events"]

    def sizes(publisher):
        files = (cluster.folder / publisher).glob("index-*")
        return {file.suffix: file.stat().st_size for file in files}

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices_of(returns)))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + STEPS)
        expected = answers()
        cluster.stop()
        whole = sizes("publisher-1")
        assert whole.keys() == {".spells", ".events"}
        shutil.rmtree(cluster.folder / "publisher-2")
        (cluster.folder / "publisher-1").rename(cluster.folder / "publisher-2")
        cluster.start()
        # By itself it would make only the last whole period.
        wait_for(lambda: all(sizes("publisher-1").get(kind, 0) >= whole[kind] for kind in whole))
        assert answers() == expected


def test_searches_that_span_a_restart_of_all_gateways_are_answered(tmp_path):
    returns = noise(200, 12)
    link(returns, slice(0, 8), 0.95, since=100)
    paths = [f"/v1/events?from={START}&symbol={NAMES[0]}", f"/v1/groups?symbol={NAMES[0]}",
             f"/v1/related?symbol={NAMES[0]}&version={START + 190}"]
    with NodeCluster(tmp_path / "cluster", "window = 60") as cluster, ThreadPoolExecutor() as pool:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices_of(returns)))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + 200)
        cluster.stop_nodes(*cluster.names("gateway"), how=signal.SIGKILL)

        def answer(path):
            """Only a request that has waited out its patience for the gateways is repeated."""
            while "any gateway" in str((reply := ask(cluster, "GET", path))[1]):
                continue
            return reply[:2]

        answers = pool.map(answer, paths)
        cluster.start_nodes(*cluster.names("gateway"))
        assert list(answers) == [(200, get(cluster, path)) for path in paths]


def test_a_name_that_is_dropped_and_used_again_has_the_spells_of_each_life(tmp_path):
    returns = noise(STEPS, 16)
    link(returns, slice(0, 8), 0.95)
    link(returns, slice(8, 16), 0.95)
    oil, banks = NAMES[:8], NAMES[8:16]

    def feed_until(steps):
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices_of(returns[:steps])))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) >= START + steps)

    def spells(symbol):
        path = f"/v1/groups?view=mine&symbol={symbol}"
        return wait_for(lambda: (page := get(cluster, path))["earlier"] is None and page)["spells"]

    def absence():
        gaps = get(cluster, f"/v1/events?view=mine&from={START + 100}&symbol={oil[0]}")["gaps"]
        return [gap for gap in gaps if gap["cause"] == "view not in force"]

    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        cluster.run("views", "create", "mine", "--symbols", ",".join(oil))
        feed_until(1100)
        assert ask(cluster, "DELETE", "/v1/views/mine")[0] == 204
        feed_until(1200)
        [first] = spells(oil[0])
        assert first["to"] == START + 1100 and spells(banks[0]) == absence() == []

        cluster.run("views", "create", "mine", "--symbols", ",".join(banks))
        feed_until(STEPS)
        for _ in range(2):
            [second] = spells(banks[0])
            assert spells(oil[0]) == [first] and second["group"] != first["group"]
            assert START + 1200 <= second["from"] <= START + 1201 and second["to"] == START + STEPS
            assert absence() == [
                {"from": first["to"] + 1, "to": second["from"] - 1, "cause": "view not in force"}]
