"""Books' gains and losses, on real processes, against an independent calculation."""

import csv
import json

import pandas as pd
import pytest

from reference import gains
from reference.exposure import exposure
from support import LocalCluster, json_lines, wait_for
from support.api import ask, get
from support.made_days import MINUTES, STEP, draw_books, trading_days, write_books
from support.made_market import START, write_quotes
from support.small_market import BANKS, ENERGY, start_feed

PRICES = trading_days(3)
RETURNS, GAPS = gains.changes(PRICES, STEP)
VERSIONS = [int(version) for version in PRICES.index]
LAST, MIDNIGHT = VERSIONS[-1], VERSIONS[-1] // gains.DAY * gains.DAY
# The books trade before each of these rows. One is a morning's first.
CUTS = [0, 50, MINUTES, 2 * MINUTES + 30, 2 * MINUTES + 31]
TRADES = {VERSIONS[cut]: draw_books(PRICES.columns, 6, cut) for cut in CUTS}


def held(book):
    trades = {first: dict(books[book][books[book] != 0]) | {"S001": books[book]["S001"]}
              for first, books in TRADES.items()}
    return gains.held(PRICES.index, PRICES.columns, trades)


def by_name(book, since, until, moves=RETURNS + GAPS):
    return (held(book) * moves).loc[since + 1:until]


def put(cluster, path, body, method="PUT"):
    status, answer, _ = ask(cluster, method, f"/v1/{path}", body)
    assert status in (200, 201), answer
    return answer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """It is asked all along, so that its sums move on with the feed."""
    folder = tmp_path_factory.mktemp("gains")
    quoted = PRICES.set_axis(PRICES.index - STEP)
    quoted.iloc[2 * MINUTES:, 5] /= 4
    split = quoted.index[2 * MINUTES] - 3600
    (folder / "splits.csv").write_text(f"symbol,date,ratio\nS005,{split},4:1\n")
    flags = ["--searchers", 1, "--step", STEP, "--window", 60, "--min-moves", 5]
    with LocalCluster(folder / "cluster", *flags) as running:
        wait_for(lambda: running.get("/v1/cluster")[0] == 200)
        for cut, end in zip(CUTS, [*CUTS[1:], len(VERSIONS)]):
            for name, book in TRADES[VERSIONS[cut]].items():
                values = {symbol: int(it) for symbol, it in book.items() if it or symbol == "S001"}
                put(running, f"books/{name}", {"positions": values}, "PATCH" if cut else "PUT")
            path = write_quotes(folder / f"part-{cut}.csv", quoted[cut:end])
            running.run("feed", path, "--splits", folder / "splits.csv")
            wait_for(lambda at=end: running.get(f"/v1/results/{VERSIONS[at - 1]}")[0] == 200)
            get(running, f"/v1/pnl?from={VERSIONS[0]}&book=book-01")
            get(running, "/v1/pnl")
        yield running


def check(answer, since, until):
    assert (answer["from"], answer["to"]) == (since, until) and answer["books"]
    assert answer["books"] == sorted(answer["books"], key=lambda book: book["gain"])
    for book in answer["books"]:
        expected = by_name(book["name"], since, until)
        assert book["gain"] == pytest.approx(expected.sum().sum(), abs=0.3)
        night = by_name(book["name"], since, until, GAPS).sum().sum()
        assert book["overnight"] == pytest.approx(night, abs=0.3)
        assert book["gross"] == held(book["name"]).loc[until].abs().sum()
        largest = expected.sum().sort_values(key=lambda it: -it.abs())[:10]
        names = {it["symbol"]: it["gain"] for it in book["names"]}
        assert names == pytest.approx(dict(largest), abs=0.3)
        for version, gain in book.get("series", []):
            assert gain == pytest.approx(expected.loc[:version].sum().sum(), abs=0.3)


def test_the_day_so_far_has_its_trades_its_night_and_no_loss_from_a_split(cluster):
    answer = get(cluster, "/v1/pnl?every=600")
    check(answer, MIDNIGHT, LAST)
    assert any(held(book["name"]).at[LAST, "S005"] for book in answer["books"])
    assert all(book["overnight"] and len(book["series"]) == 12 for book in answer["books"])
    total = sum(book["gain"] for book in answer["books"])
    assert answer["total"]["gain"] == pytest.approx(total, abs=0.05)
    assert get(cluster, "/v1/pnl?limit=2")["total"] == answer["total"]


def test_groups_have_what_their_members_gained(cluster):
    listed = {it["id"]: it["members"] for it in get(cluster, f"/v1/results/{LAST}")["groups"]}
    for book in get(cluster, "/v1/pnl")["books"]:
        assert book["groups"]
        for group in book["groups"]:
            members = listed[group["id"]]
            gain = by_name(book["name"], MIDNIGHT, LAST)[members].sum().sum()
            assert group["gain"] == pytest.approx(gain, abs=0.3)
            assert group["net"] == held(book["name"]).loc[LAST, members].sum()


def test_exposure_goes_by_the_time_of_day(cluster):
    group = get(cluster, f"/v1/results/{LAST}")["groups"][0]
    answer = get(cluster, f"/v1/results/{LAST}/groups/{group['id']}/exposure")
    series, scales = RETURNS[group["members"]].mean(axis=1)[-60:], gains.scales(RETURNS)[-60:]
    sd = scales[LAST] * (((series - series.mean()) / scales) ** 2).sum() ** 0.5 / 59**0.5
    assert (answer["usual_days"], answer["sd_bp"]) == (2, pytest.approx(1e4 * sd, rel=1e-4))
    for book in answer["books"]:
        plain = exposure(RETURNS, group["members"], dict(held(book["name"]).loc[LAST]), 60)
        assert answer["window_sd_bp"] == pytest.approx(plain["sd_bp"], rel=1e-4)
        expected = plain["gain_per_sd"] * 1e4 * sd / plain["sd_bp"]
        assert book["gain_per_sd"] == pytest.approx(expected, rel=1e-3)


def test_any_past_range_is_right_also_after_a_restart(cluster):
    for _ in range(2):
        both = get(cluster, f"/v1/pnl?from={VERSIONS[0]}&book=book-01&book=book-02")
        check(both, VERSIONS[0], LAST)
        for since, until in (VERSIONS[20], VERSIONS[200]), (VERSIONS[49], VERSIONS[50]):
            check(get(cluster, f"/v1/pnl?from={since}&to={until + 7}&every=3600"), since, until)
        cluster.stop()
        cluster.start()
        wait_for(lambda: cluster.get("/v1/pnl")[0] == 200)


def test_a_new_book_counts_from_now_unless_its_positions_are_tried_on_the_past(cluster):
    put(cluster, "books/late", {"positions": {"S003": 1e6, "NONE": -5}})
    (book,) = get(cluster, "/v1/pnl?book=late")["books"]
    assert (book["from"], book["gain"], book["gross"]) == (LAST, 0, 1_000_005)
    assert book["unmatched"] == {"size": 1, "gross": 5}
    assert get(cluster, f"/v1/pnl?book=late&to={VERSIONS[-2]}")["books"] == []
    (book,) = get(cluster, "/v1/pnl?book=late&positions=now")["books"]
    assert book["gain"] == pytest.approx(1e6 * (RETURNS + GAPS).S003.loc[MIDNIGHT:].sum(), abs=0.3)
    ask(cluster, "DELETE", "/v1/books/late")


def test_the_command_and_the_csv_have_the_same_figures(cluster):
    answer = get(cluster, "/v1/pnl")
    worst = answer["books"][0]
    assert json.loads(cluster.run("books", "pnl", "--json").stdout) == answer
    shown = cluster.run("books", "pnl", worst["name"], "--every", 1800).stdout
    assert f"{worst['gain']:,.0f}" in shown and worst["names"][0]["symbol"] in shown
    assert f"{worst['gain']:,.0f}" in cluster.run("books", "exposure").stdout
    rows = list(csv.DictReader(cluster.get("/v1/pnl?format=csv")[1].lstrip("\ufeff").splitlines()))
    assert [(it["book"], float(it["gain"])) for it in rows] == [
        (it["name"], it["gain"]) for it in answer["books"]]


@pytest.mark.parametrize("query, status, words", [
    ("book=none", 404, "no book none"),
    ("every=90", 400, "multiple of 60"),
    (f"from={LAST}&to={LAST - 600}", 400, "after to"),
    ("from=1", 400, "366 days"),
    (f"from={VERSIONS[0]}&every=60", 400, "2000 points"),
])
def test_a_bad_question_is_refused(cluster, query, status, words):
    given, error, _ = ask(cluster, "GET", f"/v1/pnl?{query}")
    assert given == status and words in error["reason"]


def test_a_misprint_and_its_correction_cancel(tmp_path):
    """Each book holds one name. `late` is corrected across a gap, and `never` too late."""
    prices = pd.DataFrame(100.0, pd.RangeIndex(START, START + 400), [
        "low", "high", "twice", "near", "late", "never"])
    prices.iloc[10] = [10, 10_000, 50, 89.5, 10, 50]
    prices.iloc[12, 2], prices.iloc[11:, 3] = 1000, 98
    prices.iloc[11:100, 4], prices.iloc[11:390, 5] = None, 50
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        wait_for(lambda: running.get("/v1/cluster")[0] == 200)
        for name in prices:
            put(running, f"books/{name}", {"positions": {name: 1e6}})
        running.run("feed", write_quotes(tmp_path / "quotes.csv", prices))
        wait_for(lambda: running.get(f"/v1/results/{START + 400}")[0] == 200)

        def gained(since, until):
            books = get(running, f"/v1/pnl?from={START + since}&to={START + until}")["books"]
            return pd.Series({it["name"]: it["gain"] for it in books})[prices.columns]

        assert list(gained(0, 400)) == pytest.approx([0, 0, 0, -20_202, 0, 500_000], abs=1)
        assert gained(0, 11)["low"] == pytest.approx(-900_000, abs=1)
        assert gained(11, 400)["never"] == pytest.approx(1_000_000, abs=1)


def test_only_what_was_held_at_a_jump_cancels_as_that_is_undone(tmp_path):
    prices = pd.DataFrame(100.0, pd.RangeIndex(START, START + 200), ["UP", "DOWN", "OTHER"])
    prices.iloc[10:130, :2] = [250, 40]
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        def feed(rows):
            running.run("feed", write_quotes(tmp_path / "quotes.csv", prices.iloc[:rows]))
            wait_for(lambda: running.get(f"/v1/results/{START + rows}")[0] == 200)

        wait_for(lambda: running.get("/v1/cluster")[0] == 200)
        put(running, "books/UP", {"positions": {"OTHER": 1}})
        put(running, "books/DOWN", {"positions": {"DOWN": 4e5}})
        feed(60)
        for name in "UP", "DOWN":
            put(running, f"books/{name}", {"positions": {name: 1e6}}, "PATCH")
        feed(200)
        for since, down in (0, 900_000), (60, 1_500_000):
            books = get(running, f"/v1/pnl?from={START + since}&to={START + 200}")["books"]
            assert {it["name"]: round(it["gain"]) for it in books} == {"UP": -600_000, "DOWN": down}


def test_live_alerts_equal_the_replays_and_the_apis_figures(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--window", 60) as cluster:
        wait_for(lambda: cluster.get("/v1/cluster")[0] == 200)
        books = pd.DataFrame({"long": 1e6, "short": -1e6}, [*ENERGY, *BANKS])
        for name, book in books.items():
            put(cluster, f"books/{name}", {"positions": dict(book)})
        put(cluster, "books/busy", {"positions": {"XOM": 1e6}})
        start_feed(cluster)
        wait_for(cluster.latest)

        def alerts(*names):
            found = get(cluster, "/v1/alerts?after=0&limit=5000")["alerts"]
            return [it for it in found if it["kind"] == "pnl" and it["rule"] in names]

        rule = {"when": "pnl", "steps": 5, "above": 0}
        for name in books:
            put(cluster, f"rules/{name}", rule | {"book": name})
        first = wait_for(lambda: alerts(*books))[0]
        flags = ["--rule", json.dumps(rule), "--books", write_books(tmp_path / "books.csv", books)]
        span = ["--from", first["version"], "--to", first["version"], "--json"]
        (replayed,) = json_lines(cluster.run("replay", *flags, *span).stdout)
        assert (replayed["value"], replayed["members"]) == (first["value"], first["members"])

        for number in range(3):
            traded = put(cluster, "books/busy", {"positions": {BANKS[number]: -3e6}}, "PATCH")
            wait_for(lambda it=traded: cluster.latest()["version"] >= it["first_version"])
        put(cluster, "rules/busy", rule | {"book": "busy"})
        alert = wait_for(lambda: alerts("busy"))[0]
        wait_for(lambda: get(cluster, "/v1/pnl")["to"] >= alert["version"])
        span = f"from={alert['version'] - 5}&to={alert['version']}"
        book = get(cluster, f"/v1/pnl?book=busy&{span}")["books"][0]
        assert alert["value"] == pytest.approx(book["gain"], abs=0.01)
        lost = {it["symbol"]: it["gain"] for it in book["names"] if it["gain"] < 0}
        assert dict(zip(alert["members"], alert["member_gains"])) == pytest.approx(lost, abs=0.01)
