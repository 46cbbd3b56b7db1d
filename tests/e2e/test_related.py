"""What moves with a name or a group, against numpy on the reference's series."""

import csv
import gzip
import json
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import numpy as np
import pytest

from reference import Rules, View, Window, read_returns
from support import LocalCluster, wait_for
from support.small_market import START

RULES = Rules(window=100, min_moves=30, groups=10)
VIEWS = {"default": View(0.6), "neutral": View(0.6, horizon=3, market_neutral=True)}
LAST = START + 260
VERSIONS = [LAST, LAST - 1, LAST - 40, START + 110]
ODD_NAME = "É+ &é"


def write_market(path):
    """Names that load on four factors with either sign, and some that seldom or never move."""
    draw = np.random.default_rng(5)
    steps, names = LAST - START, [f"N{i:02}" for i in range(60)] + [ODD_NAME, "RARE", "STILL"]
    loadings = np.zeros((4, len(names)))
    loadings[np.arange(len(names)) % 4, np.arange(len(names))] = draw.uniform(-2.5, 3, len(names))
    loadings[:, -3:] = 1
    moves = draw.normal(size=(steps, 4)) @ loadings + 1.5 * draw.normal(size=(steps, len(names)))
    moves[np.arange(steps) % 20 > 0, -2] = 0
    moves[:, -1] = 0
    with open(path, "w", newline="", encoding="utf-8") as file:
        out = csv.writer(file)
        out.writerow(["ts", "symbol", "bid", "ask"])
        for second, prices in enumerate(100 + np.cumsum(moves, 0) / 100):
            for name, price in zip(names, prices.round(5)):
                out.writerow([(START + second) * 10**9, name, price, price])
    return path


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    folder = tmp_path_factory.mktemp("related")
    quotes = write_market(folder / "quotes.csv")
    flags = ["--searchers", 1, "--window", 100, "--min-moves", 30, "--threshold", 0.6]
    flags += ["--view", "neutral,threshold=0.6,horizon=3,market_neutral"]
    with LocalCluster(folder / "data", *flags) as cluster:
        cluster.run("feed", quotes)
        for view in VIEWS:
            wait_for(lambda: cluster.get(f"/v1/results/{LAST}?view={view}")[0] == 200)
        yield cluster, read_returns(quotes, RULES)


def get(cluster, path, status=200, **query):
    got, body = cluster.get(f"{path}?{urlencode(query)}")
    assert got == status, body
    return json.loads(body)


class Truth:
    def __init__(self, market, version, view):
        cluster, returns = market
        window = Window(returns, version, VIEWS[view])
        self.groups = get(cluster, f"/v1/results/{version}", view=view)["groups"]
        self.group_of = {name: each["id"] for each in self.groups for name in each["members"]}
        self.moves = dict(zip(returns.symbols, np.count_nonzero(window.steps, 0)))
        x = window.series.astype(float)
        known = [np.ones(len(x)), *([x.sum(1)] if VIEWS[view].market_neutral else [])]
        fitted = np.column_stack(known)
        x -= fitted @ np.linalg.lstsq(fitted, x, rcond=None)[0]
        self.series = dict(zip(returns.symbols, x.T))

    def mean_of(self, group):
        members = [self.series[name] for name in group["members"]]
        return np.mean([series / series.std() for series in members], 0)

    def correlations(self, series, without):
        names = [name for name, moves in self.moves.items() if moves >= RULES.min_moves]
        return {n: np.corrcoef(series, self.series[n])[0, 1] for n in names if n not in without}

    def check(self, answer, correlations, limit):
        for side, sign in ("with", 1), ("against", -1):
            sizes = sorted(sign * c for c in correlations.values() if sign * c > 1e-4)[::-1]
            given = [sign * entry["correlation"] for entry in answer[side]]
            assert given[:len(sizes)] == pytest.approx(sizes[:limit], abs=1e-4)
            for entry in answer[side]:
                assert abs(entry["correlation"] - correlations[entry["symbol"]]) < 1e-4
                assert entry.get("group") == self.group_of.get(entry["symbol"])


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("version", VERSIONS)
def test_every_name_that_moved_and_every_group(market, version, view):
    truth = Truth(market, version, view)

    def ask(**subject):
        return get(market[0], "/v1/related", view=view, version=version, limit=25, **subject)

    names = [name for name, moves in truth.moves.items() if moves]
    assert {"RARE", ODD_NAME} <= set(names) and truth.moves["RARE"] < RULES.min_moves / 2
    with ThreadPoolExecutor(len(names)) as screens:
        for name, answer in zip(names, screens.map(lambda name: ask(symbol=name), names)):
            assert (answer["symbol"], answer["moves"]) == (name, truth.moves[name])
            assert answer.get("group") == truth.group_of.get(name)
            truth.check(answer, truth.correlations(truth.series[name], [name]), 25)
    for group in truth.groups:
        correlations = truth.correlations(truth.mean_of(group), group["members"])
        truth.check(ask(group=group["id"]), correlations, 25)


@pytest.mark.parametrize("view", VIEWS)
@pytest.mark.parametrize("version", VERSIONS)
def test_a_name_follows_or_opposes_only_its_closest_group(market, version, view):
    truth = Truth(market, version, view)
    expected = [{"id": group["id"], "with": [], "against": []} for group in truth.groups]
    by_group = [truth.correlations(truth.mean_of(group), truth.group_of) for group in truth.groups]
    for name in sorted(by_group[0]):
        rank = np.argmax([abs(correlations[name]) for correlations in by_group])
        if abs(value := by_group[rank][name]) >= 0.6:
            expected[rank]["with" if value > 0 else "against"].append(name)
    assert any(group["with"] for group in expected) and any(group["against"] for group in expected)
    assert get(market[0], f"/v1/results/{version}/followers", view=view)["groups"] == expected


def edited(old, edits):
    names = iter(old)
    for edit in edits:
        run = [edit] if isinstance(edit, str) else [next(names) for _ in range(abs(edit))]
        yield from run if isinstance(edit, str) or edit > 0 else []


def test_followers_come_as_edits_of_an_answer_that_the_publisher_still_holds(market):
    cluster, _ = market
    path, base = f"/v1/results/{LAST - 10}/followers", LAST - 25
    whole = get(cluster, path)
    assert get(cluster, path, base=base - 1) == whole
    old = {group["id"]: group for group in get(cluster, f"/v1/results/{base}/followers")["groups"]}
    lean = get(cluster, path, base=base)
    assert lean.pop("base") == base and lean != whole
    for group in lean["groups"]:
        for side in {"with", "against"} - set(group):
            group[side] = list(edited(old[group["id"]][side], group.pop(f"{side}_edits")))
    assert lean == whole


def test_a_long_answer_is_compressed_only_for_those_who_ask(market):
    cluster, _ = market
    group = get(cluster, f"/v1/results/{LAST}")["groups"][0]["id"]
    path = f"/v1/results/{LAST}/groups/{group}"
    url, headers = f"http://127.0.0.1:{cluster.port}{path}", {"Accept-Encoding": "br, gzip"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, headers=headers)) as response:
        assert response.headers["Content-Encoding"] == "gzip"
        assert json.loads(gzip.decompress(response.read())) == get(cluster, path)


def test_what_cannot_be_answered_says_why(market):
    cluster, _ = market
    assert get(cluster, "/v1/related", symbol="N01")["version"] == LAST
    for symbol in "STILL", "UNKNOWN":
        assert get(cluster, "/v1/related", 404, symbol=symbol)["cause"] == "no moves"
    assert get(cluster, "/v1/related", 404, symbol="N01", version=LAST + 5)["cause"] == "not yet"
    assert "no group 99999" in get(cluster, "/v1/related", 404, group=99999)["reason"]
    for query in {}, {"symbol": "N01", "group": 1}:
        assert "either symbol or group" in get(cluster, "/v1/related", 400, **query)["reason"]
