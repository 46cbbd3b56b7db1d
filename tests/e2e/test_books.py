"""Books and their exposure, on real processes, against an independent calculation."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from reference.exposure import exposure, move_sd, one_step_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.api import ask, get
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

NAMES = names_of(60)
FIRST, LAST = START + 200, START + 260
VIEWS = {
    "slow": {"symbols": NAMES[:15], "horizon": 3, "window": 50},
    "neutral": {"symbols": NAMES[:30], "market_neutral": True, "threshold": 0.4},
}


def make_prices():
    returns = noise(LAST - START, len(NAMES))
    link(returns, slice(0, 12), 0.8)
    link(returns, slice(20, 28), 0.8)
    returns[:, 40] -= 2 * returns[:, :12].mean(axis=1)
    returns[LAST - START - 20, 41] = 3000
    return prices_of(returns).round(9)


PRICES = make_prices()
RETURNS = one_step_returns(PRICES)


def draw_book(seed, size=40):
    draw = random.Random(seed)
    return {symbol: draw.randrange(-10**8, 10**8) / 100 for symbol in draw.sample(NAMES, size)}


def change(cluster, method, name, positions, **options):
    status, book, _ = ask(cluster, method, f"/v1/books/{name}", {"positions": positions}, **options)
    assert status in (200, 201), book
    return book


def result_at(cluster, version, view="default"):
    path = f"/v1/results/{version}?view={view}"
    return wait_for(lambda: (got := ask(cluster, "GET", path))[0] == 200 and got[1])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Book I is draw_book(I) up to FIRST, and then has draw_book(100 + I) patched in."""
    folder = tmp_path_factory.mktemp("books")
    (folder / "names.csv").write_text("symbol,aliases\nS000,S000 US Equity | S000.N\n")
    flags = ["--searchers", 1, "--window", 60, "--names", folder / "names.csv"]
    with LocalCluster(folder / "cluster", *flags) as running:
        wait_for(lambda: running.get("/v1/cluster")[0] == 200)
        for name, view in VIEWS.items():
            assert ask(running, "PUT", f"/v1/views/{name}", view)[0] == 201
        for number in range(20):
            change(running, "PUT", f"book-{number}", draw_book(number))
        running.run("feed", write_quotes(folder / "first.csv", PRICES.loc[: FIRST - 1]))
        result_at(running, FIRST)
        for number in range(20):
            book = change(running, "PATCH", f"book-{number}", draw_book(100 + number, 25 + number))
            assert book["first_version"] == FIRST + 1
        running.run("feed", write_quotes(folder / "last.csv", PRICES.loc[FIRST:]))
        result_at(running, LAST)
        yield running


def book_at(name, version):
    number = int(name.removeprefix("book-"))
    return draw_book(number) | (draw_book(100 + number, 25 + number) if version > FIRST else {})


def check_exposures(cluster, version, view="default"):
    shape = {"window": 60} | VIEWS.get(view, {})
    shape = {key: value for key, value in shape.items() if key not in ("symbols", "threshold")}
    groups = result_at(cluster, version, view)["groups"]
    assert groups
    for group in groups:
        answer = get(cluster, f"/v1/results/{version}/groups/{group['id']}/exposure?view={view}")
        books = [book for book in answer["books"] if book["name"].startswith("book-")]
        assert len(books) == 20
        for book in books:
            positions = book_at(book["name"], version)
            expected = exposure(RETURNS.loc[:version], group["members"], positions, **shape)
            given = {key: (answer | book)[key] for key in expected}
            assert given == pytest.approx(expected, rel=1e-9, abs=1e-6)
        for key in ("net", "gross", "gain_per_sd"):
            total = sum(book[key] for book in answer["books"])
            assert answer["total"][key] == pytest.approx(total, abs=1e-4)


@pytest.mark.parametrize("view", ["default", *VIEWS])
def test_exposure_equals_the_reference(cluster, view):
    check_exposures(cluster, LAST, view)


def test_a_groups_move_equals_the_reference(cluster):
    for view, window, horizon in (("default", 60, 1), ("slow", 50, 3)):
        for group in result_at(cluster, LAST, view)["groups"]:
            expected = move_sd(RETURNS, group["members"], window, horizon)
            assert group["move_sd"] == pytest.approx(expected, abs=0.0051)


def test_books_are_ranked_and_the_total_is_of_all(cluster):
    path = f"/v1/results/{LAST}/groups/{result_at(cluster, LAST)['groups'][0]['id']}/exposure"
    whole = get(cluster, path)
    for by in ("sensitivity", "net", "gross", "share"):
        key = by.replace("sensitivity", "gain_per_sd")
        top = get(cluster, f"{path}?by={by}&limit=3")
        assert top["books"] == sorted(whole["books"], key=lambda book: -abs(book[key]))[:3]
        assert (top["total"], top["count"]) == (whole["total"], len(whole["books"]))
    assert ask(cluster, "GET", f"/v1/results/{LAST}/groups/99999/exposure")[0] == 404


def test_past_exposure_uses_the_revision_of_its_time_also_after_a_restart(cluster):
    cluster.stop()
    cluster.start()
    wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
    check_exposures(cluster, FIRST)
    check_exposures(cluster, LAST)
    assert get(cluster, f"/v1/books/book-9?version={FIRST}")["positions"] == draw_book(9)
    group = result_at(cluster, FIRST)["groups"][0]["id"]
    now = get(cluster, f"/v1/results/{FIRST}/groups/{group}/exposure?positions=now")
    assert all(book["first_version"] > FIRST for book in now["books"])


def test_the_past_has_no_book_that_was_made_later(cluster):
    change(cluster, "PUT", "late", {"S000": 1})
    change(cluster, "PATCH", "late", {"S000": 2})

    def ranked(version, positions):
        group = result_at(cluster, version)["groups"][0]["id"]
        path = f"/v1/results/{version}/groups/{group}/exposure?positions={positions}"
        return [book["name"] for book in get(cluster, path)["books"]]

    assert "late" not in ranked(FIRST, "then")
    assert "late" in ranked(FIRST, "now")
    assert "late" in ranked(LAST, "then")
    assert "late" not in cluster.run("books", "exposure", "--at", FIRST, "--limit", 99).stdout
    assert ask(cluster, "GET", f"/v1/books/late?version={FIRST}")[0] == 404
    assert ask(cluster, "DELETE", "/v1/books/late")[0] == 204


@pytest.mark.parametrize(("path", "body"), [
    ("/v1/books/given-up", {"positions": {"S000": 1}}),
    ("/v1/rules/given-up", {"when": "move", "above": 4}),
    ("/v1/destinations/given-up", {"kind": "alertmanager", "url": "http://127.0.0.1:1/"}),
])
def test_a_request_that_comes_after_a_later_drop_is_void(cluster, path, body):
    seen = str(get(cluster, "/v1/views")["revision"])
    assert ask(cluster, "DELETE", path, publisher=1)[0] == 204
    status, answer, _ = ask(cluster, "PUT", path, body, Seen_Revision=seen)
    assert (status, answer["cause"]) == (412, "overtaken")
    assert ask(cluster, "GET", path)[0] == 404


def test_aliases_count_and_unmatched_positions_are_stated(cluster):
    change(cluster, "PUT", "aliased", {"S000 US Equity": 70, "XOMM": -10})
    book = change(cluster, "PATCH", "aliased", {"S000.N": 90})
    assert (book["size"], book["net"], book["gross"]) == (2, 80, 100)
    assert book["unmatched"] == {"size": 1, "gross": 10, "symbols": ["XOMM"]}
    group = next(it for it in result_at(cluster, LAST)["groups"] if "S000" in it["members"])
    path = f"/v1/results/{LAST}/groups/{group['id']}/exposure?by=share&positions=now"
    top = get(cluster, path)["books"][0]
    assert (top["name"], top["net"], top["share"]) == ("aliased", 90, 0.9)
    assert top["unmatched"] == {"size": 1, "gross": 10}
    assert book in get(cluster, "/v1/books")["books"]


def test_a_change_can_be_repeated_and_takes_conditions(cluster):
    first = change(cluster, "PUT", "guarded", {"S001": 1, "S002": 2})
    tag = {"If_Match": f'"{first["revision"]}"'}
    trade = {"S001": None, "S003": 3}
    second = change(cluster, "PATCH", "guarded", trade, **tag)
    assert change(cluster, "PATCH", "guarded", trade, publisher=1, **tag) == second
    assert ask(cluster, "PATCH", "/v1/books/guarded", {"positions": {"S004": 4}}, **tag)[0] == 412
    assert ask(cluster, "DELETE", "/v1/books/guarded", **tag)[0] == 412
    assert get(cluster, "/v1/books/guarded")["positions"] == {"S002": 2, "S003": 3}
    change(cluster, "PUT", "guarded", {}, publisher=1)
    assert get(cluster, "/v1/books/guarded")["positions"] == {}
    assert [ask(cluster, "DELETE", "/v1/books/guarded")[0] for _ in range(2)] == [204, 204]
    assert ask(cluster, "PATCH", "/v1/books/guarded", {"positions": trade})[0] == 404


def test_no_trade_is_lost_when_two_publishers_take_them_at_once(cluster):
    change(cluster, "PUT", "busy", {})

    def trade(number):
        change(cluster, "PATCH", "busy", {f"T{number}": number}, publisher=number % 2)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(trade, range(1, 101)))
    assert get(cluster, "/v1/books/busy")["positions"] == {f"T{n}": n for n in range(1, 101)}


@pytest.mark.parametrize(
    "body, status, words",
    [
        ({}, 400, "positions is missing"),
        ({"position": {}}, 400, 'no field "position"'),
        ({"positions": {"XOM": "1,000"}}, 400, "value of XOM"),
        ({"positions": {"A\nB": 1}}, 400, "control character"),
        (b'{"positions":{"XOM":1,"XOM":2}}', 400, "twice"),
        ({"positions": {"S000": 1, "S000.N": 2}}, 400, "S000 is given twice"),
        ({"positions": {str(n): 1 for n in range(50_001)}}, 413, "50000 positions"),
    ],
)
def test_a_bad_book_is_refused(cluster, body, status, words):
    given, error, _ = ask(cluster, "PUT", "/v1/books/bad", body)
    assert given == status and words in error["reason"]


def test_a_replayed_rule_on_sensitivity_counts_a_hedge_outside_the_list(tmp_path):
    positions = {"S001": 1e6, "S040": 3e6}
    (tmp_path / "alpha.json").write_text(json.dumps({"positions": positions}))
    replay = ["replay", write_quotes(tmp_path / "quotes.csv", PRICES), "--window", 60, "--json"]
    replay += ["--symbols", ",".join(NAMES[:15]), "--from", FIRST]
    gains = {}
    for result in json_lines(comove(*replay).stdout):
        returns, members = RETURNS.loc[: result["version"]], result["groups"][0]["members"]
        gains[result["version"]] = exposure(returns, members, positions, 60)["gain_per_sd"]
    worst = min(gains, key=gains.get)
    rule = json.dumps({"when": "sensitivity", "above": -gains[worst] - 1e-3})
    replay += ["--rule", rule, "--books", tmp_path / "alpha.json"]
    (alert,) = json_lines(comove(*replay).stdout)
    assert (alert["version"], alert["value"]) == (worst, pytest.approx(gains[worst]))
    assert worst > FIRST and alert["text"].startswith("alpha is sensitive")
