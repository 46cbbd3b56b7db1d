"""Hand-made markets, each run through `replay` and through a cluster's log."""

import io
import random

import pytest

from reference import Rules, View, Window, read_returns
from support import LocalCluster, comove, json_lines

START = 1_700_000_000
SECOND = 10**9


def quote(second, symbol, bid, ask=None, nanos=SECOND // 2):
    return ((START + second) * SECOND + nanos, symbol, bid, bid if ask is None else ask)


def walk(symbols, seconds, seed, start=100.0):
    """Quotes of symbols that share one random walk."""
    rng, price, quotes = random.Random(seed), start, []
    for second in seconds:
        price += rng.choice([-0.02, -0.01, 0.01, 0.02])
        quotes += [quote(second, symbol, f"{price:.2f}") for symbol in symbols]
    return quotes


def strangers(seconds):
    return [q for i in range(6) for q in walk([f"S{i}"], seconds, seed=100 + i)]


def members(result):
    return [group["members"] for group in result["groups"]]


@pytest.fixture(params=["file", "cluster"])
def run(request, tmp_path):
    """Results by second. A sample of them, and the last, is checked against the reference."""

    def run_quotes(quotes, threshold=0.5):
        folder = tmp_path / str(len(list(tmp_path.iterdir())))
        folder.mkdir()
        rows = [",".join(map(str, q)) for q in sorted(quotes, key=lambda q: q[0])]
        text = "\n".join(["ts,symbol,bid,ask", *rows, ""])
        path = folder / "quotes.csv"
        path.write_text(text)
        if request.param == "file":
            output = comove("replay", path, "--threshold", threshold, "--json")
        else:
            flags = ["--threshold", threshold, "--searchers", 1]
            with LocalCluster(folder / "data", *flags) as cluster:
                totals = json_lines(cluster.run("feed", path, "--json").stdout)[-1]
                assert totals["acked"] == len(rows)
                output = cluster.run("replay", "--json")
        results = [m for m in json_lines(output.stdout) if m["type"] == "result"]
        returns = read_returns(io.StringIO(text), Rules())
        assert [result["version"] for result in results] == list(returns.by_version)
        for result in results[::-25]:
            Window(returns, result["version"], View(threshold)).check(result)
        return {result["version"] - START: result for result in results}

    return run_quotes


def test_symbols_that_look_like_other_things_stay_text(run):
    symbols = ["600103", "BRK.B", "NA", "TRUE"]
    assert members(run(walk(symbols, range(60), seed=1))[60]) == [symbols]


def test_a_constant_price_has_no_edges(run):
    flat = [quote(second, symbol, "50.00") for second in range(60) for symbol in "XYZ"]
    last = run(flat + walk("ABC", range(60), seed=1))[60]
    assert (last["instruments"], last["edges"], members(last)) == (6, 3, [list("ABC")])


def test_an_outlier_leaves_no_trace_once_out_of_the_window(run):
    calm = walk("ABCD", range(340), seed=2) + strangers(range(340))
    plain = run(calm)
    spiked = run(calm + [quote(10, "A", "999999999", nanos=SECOND - 1)])
    assert all(spiked[second]["digest"] != plain[second]["digest"] for second in range(11, 312))
    assert all(spiked[second]["digest"] == plain[second]["digest"] for second in range(312, 341))


@pytest.mark.parametrize("threshold, edges", [(0.5, 1), (0.5001, 0)])
def test_a_correlation_exactly_at_the_threshold_is_an_edge(run, threshold, edges):
    # Both bounce between two prices 40 times, and they share 20 of those moves.
    def bounce(symbol, first):
        moved = [min(max(second - first, 0), 40) for second in range(70)]
        return [quote(s, symbol, ["100.00", "100.01"][m % 2]) for s, m in enumerate(moved)]

    assert run(bounce("A", 2) + bounce("B", 22), threshold)[70]["edges"] == edges


def test_zero_crossed_and_stub_quotes_move_nothing(run):
    clean = walk("ABC", range(60), seed=3) + strangers(range(60))
    dirt = [("0", "0"), ("0", "100"), ("101", "99"), ("0.01", "199999.99"), ("90", "110")]
    dirty = clean + [
        quote(second, f"S{i}", *dirt[second % len(dirt)], nanos=SECOND - 1)
        for second in range(60)
        for i in range(6)
    ]
    assert run(dirty)[60]["digest"] == run(clean)[60]["digest"]


def test_of_equal_timestamps_the_later_quote_wins(run):
    winners = walk("ABC", range(60), seed=4)
    losers = [q for i, symbol in enumerate("ABC") for q in walk([symbol], range(60), seed=i + 9)]
    last = run(losers + winners)[60]
    assert members(last) == [list("ABC")]
    assert last["digest"] == run(winners)[60]["digest"]


@pytest.mark.parametrize("gap", [11, 100, 63_000])
def test_an_outage_or_a_night_makes_no_group(run, gap):
    after = range(120 + gap, 240 + gap)
    reopened = [q for i in range(6) for q in walk([f"S{i}"], after, seed=200 + i, start=105.0)]
    results = run(strangers(range(120)) + reopened, threshold=0.8)
    assert len(results) == 240
    assert not any(result["edges"] for result in results.values())
