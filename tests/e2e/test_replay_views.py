"""`replay --cluster` and `export` see a log as the cluster did, unless a flag says otherwise."""

import io

import pytest

from reference import Rules, View, Window, read_returns
from support import LocalCluster, comove, json_lines

START = 1_700_000_000
VERSION = START + 50
NEUTRAL = View(0.2, horizon=3, market_neutral=True)
VIEWS = {
    "brief,window=12": View(window=12),
    "capped,robust,horizon=2": View(horizon=2, robust=True),
    "sectors,robust,market_neutral,threshold=0.2": View(0.2, market_neutral=True, robust=True),
    "new,emerging,threshold=0.5": View(0.5, 1, True, 20, robust=True, emerging=True),
    "raw,emerging,robust=false,market_neutral=false,window=9": View(0.75, window=9, emerging=True),
}


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    """A cluster that holds a minute of quotes, and the reference's returns for them."""
    folder = tmp_path_factory.mktemp("views")
    path = folder / "quotes.csv"
    span = ["--history", 0, "--start", START, "--seconds", 60]
    comove("gen", "--profile", "small", "--instruments", 60, *span, "--out", path)
    view = "neutral,market_neutral,horizon=3,threshold=0.2"
    flags = [word for each in (view, *VIEWS) for word in ("--view", each)]
    with LocalCluster(folder / "data", *flags, "--searchers", 1) as cluster:
        cluster.run("feed", path)
        yield cluster, read_returns(io.StringIO(path.read_text()), Rules())


@pytest.mark.parametrize("source", [[], ["--stored-returns"]])
@pytest.mark.parametrize(
    "flags, view",
    [
        ([], View()),
        (["--view", "neutral"], NEUTRAL),
        (["--market-neutral", "--horizon", 3, "--threshold", 0.2], NEUTRAL),
        (["--robust"], View(robust=True)),
        (["--emerging", "--threshold", 0.5], VIEWS["new,emerging,threshold=0.5"]),
        (["--view", "brief", "--window", 15], View(window=15)),
    ],
)
def test_replay_keeps_or_overrides_the_recorded_view(recorded, source, flags, view):
    cluster, returns = recorded
    output = cluster.run("replay", "--from", VERSION, "--to", VERSION, "--json", *source, *flags)
    (result,) = json_lines(output.stdout)
    assert result["edges"] > 0
    Window(returns, VERSION, view).check(result)


@pytest.mark.parametrize("text", VIEWS)
def test_the_cluster_gives_each_kind_of_view_as_defined(recorded, text):
    cluster, returns = recorded
    edges = 0
    for version in range(VERSION - 10, VERSION + 10, 3):
        status, body = cluster.get(f"/v1/results/{version}?view={text.split(',')[0]}")
        assert status == 200, body
        (result,) = json_lines(body)
        Window(returns, version, VIEWS[text]).check(result)
        edges += result["edges"]
    assert edges > 0


def test_exports_hold_the_graph_of_the_view(recorded):
    cluster, returns = recorded
    window = Window(returns, VERSION, NEUTRAL)
    flags = ["--version", VERSION, "--view", "neutral"]
    graph = cluster.run("export", "graph", *flags).stdout
    assert f"c digest {window.digest()}\n" in graph
    pairs = cluster.run("export", "correlations", *flags, "--min", 0.2).stdout.splitlines()
    assert len(pairs) - 1 == graph.count("\ne ")
