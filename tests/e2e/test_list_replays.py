"""`replay` and `export` look at a list of symbols as a list view does."""

import io
import itertools
import json
import urllib.request

import numpy as np
import pytest

from reference import Rules, View, Window, read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.small_market import BANKS, ENERGY, start_feed

START = 1_700_000_000
VERSION = START + 55
KINDS = [
    ([], View()),
    (["--market-neutral", "--horizon", 3, "--threshold", 0.2], View(0.2, 3, True)),
    (["--market-neutral", "--robust", "--threshold", 0.2], View(0.2, 1, True, robust=True)),
    (["--emerging", "--threshold", 0.5], View(0.5, 1, True, 20, robust=True, emerging=True)),
]


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    path = tmp_path_factory.mktemp("lists") / "quotes.csv"
    span = ["--history", 0, "--start", START, "--seconds", 60]
    comove("gen", "--profile", "small", "--instruments", 60, *span, "--out", path)
    return path, read_returns(io.StringIO(path.read_text()), Rules())


def replay(path, *flags):
    output = comove("replay", path, "--from", VERSION, "--to", VERSION, "--json", *flags)
    (result,) = json_lines(output.stdout)
    return result


@pytest.mark.parametrize("flags, view", KINDS)
def test_a_list_of_all_symbols_gives_the_markets_result(market, flags, view, tmp_path):
    path, returns = market
    names = tmp_path / "names.txt"
    names.write_bytes(("\ufeff" + "\r\n".join(returns.symbols) + "\r\n\r\n").encode())
    result = replay(path, "--symbols-file", names, *flags)
    assert result["edges"] > 0
    Window(returns, VERSION, view).check(result)


@pytest.mark.parametrize("flags, view", KINDS)
def test_a_list_has_the_markets_edges_among_its_symbols(market, flags, view):
    path, returns = market
    window = Window(returns, VERSION, view)
    symbols = list(returns.symbols)[::2]
    columns = window.columns(symbols)
    edges = window.adjacent[np.ix_(columns, columns)].sum() // 2
    flags = ["--symbols", ",".join([*symbols, "NO SUCH", symbols[0]]), *flags]
    result = replay(path, *flags)
    assert (result["edges"], result["instruments"]) == (edges, len(symbols))
    assert edges > 0
    for group in result["groups"]:
        assert set(group["members"]) <= set(symbols)
        pairs = itertools.combinations(window.columns(group["members"]), 2)
        assert all(window.adjacent[pair] for pair in pairs)
    graph = comove("export", "graph", path, "--version", VERSION, *flags).stdout
    assert f"c digest {result['digest']}\n" in graph
    assert graph.count("\ne ") == edges


def test_a_symbol_that_the_market_lacks_is_reported(market):
    path, returns = market
    result = replay(path, "--symbols", ",".join([*returns.symbols, "TYPO"]))
    assert (result["unknown_symbols"], result["proven"]) == (["TYPO"], True)


def test_an_empty_list_is_refused(market, tmp_path):
    (tmp_path / "none.txt").write_text("\n")
    refused = comove("replay", market[0], "--symbols-file", tmp_path / "none.txt", check=False)
    assert refused.returncode != 0
    assert "a list has 1 to 10000 symbols" in refused.stderr


def test_a_clusters_list_view_replays_with_its_live_digest(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 1, "--window", 60, "--min-moves", 5) as cluster:
        start_feed(cluster, history_s=80)
        wait_for(lambda: (cluster.latest() or {"late": True})["late"] is False)
        symbols = [*ENERGY, *BANKS[:2]]
        body = json.dumps({"symbols": symbols, "window": 40, "robust": True}).encode()
        url = f"http://127.0.0.1:{cluster.port}/v1/views/mine"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(urllib.request.Request(url, body, method="PUT"), timeout=30).close()
        live = wait_for(lambda: cluster.latest("mine"))
        assert live["edges"] > 0

        span = ["--from", live["version"] - 20, "--to", live["version"], "--json"]
        tried = ["--symbols", ",".join(symbols), "--window", 40, "--robust"]
        for flags in (["--view", "mine"], ["--view", "mine", "--stored-returns"], tried):
            results = json_lines(cluster.run("replay", *span, *flags).stdout)
            assert len(results) == 21
            assert (results[-1]["digest"], results[-1]["edges"]) == (live["digest"], live["edges"])
        graph = cluster.run("export", "graph", "--view", "mine", "--version", live["version"])
        assert f"c digest {live['digest']}\n" in graph.stdout
