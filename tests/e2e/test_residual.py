"""The view of unwinds, in a replay and in a cluster, against the reference."""

import json
import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from e2e.test_list_view_api import ask, get, put
from reference import Rules, read_returns
from reference.residuals import ResidualWindow, Table

from support import LocalCluster, comove, json_lines, wait_for
from support.made_market import names_of, write_quotes
from support.small_market import ENERGY, start_feed

NAMES, SECTORS, DAYS, MINUTES = 100, 4, 3, 130
OPEN = 1_700_000_040
RULES = Rules(step=60)
SYMBOLS = names_of(NAMES)
LONGS, SHORTS = SYMBOLS[10:16], SYMBOLS[16:22]
FLAGS = ["--step", 60, "--searchers", 1, "--view", "unwinds,residual"]
REPLAY = ["replay", "--json", "--effort", 0.05]


def version_at(day: int, minute: int) -> int:
    return OPEN + 86_400 * day + 60 * (minute + 1)


LAST = version_at(DAYS - 1, MINUTES - 1)
UNWOUND = version_at(DAYS - 1, 79)
TODAY = range(version_at(DAYS - 1, 0), LAST + 1, 60)


def exposures() -> pd.DataFrame:
    """The market, and sectors that add up to a constant."""
    frame = pd.DataFrame(np.eye(SECTORS)[np.arange(NAMES) % SECTORS], SYMBOLS).add_prefix("sector")
    return frame.assign(market=np.linspace(0.5, 1.5, NAMES), country=1).rename_axis("symbol")


@pytest.fixture(scope="module")
def market(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Loud mornings, still prices, a thin name, two classes of a share, and one unwind."""
    random = np.random.default_rng(5)
    steps = DAYS * MINUTES
    own = random.standard_normal((steps, NAMES))
    own[:, 1] = own[:, 5] + 0.3 * own[:, 1]
    unwind = 2 * np.resize([1.5, -1, 1, 1], (20, 1))
    own[-70:-50, 10:16] -= unwind
    own[-70:-50, 16:22] += unwind
    returns = own + 1.5 * random.standard_normal((steps, SECTORS + 2)) @ exposures().to_numpy().T
    returns *= np.tile(1 + 4 * np.exp(-np.arange(MINUTES) / 15), DAYS)[:, None]
    still = random.random(returns.shape) < np.where(np.arange(NAMES) == 0, 0.5, 0.03)
    still[-70:-50, 10:22] = False
    times = [version_at(day, minute) - 60 for day in range(DAYS) for minute in range(MINUTES)]
    prices = pd.DataFrame(100 * np.exp(3e-4 * (returns * ~still).cumsum(0)), times, SYMBOLS)
    return write_quotes(tmp_path_factory.mktemp("market") / "quotes.csv", prices)


@pytest.fixture(scope="module")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """It also has symbols that the market lacks."""
    path = tmp_path_factory.mktemp("model") / "model.csv"
    both = pd.concat([exposures(), exposures().rename("X{}".format)])
    both.assign(volatility=np.linspace(0.2, 0.3, len(both))).to_csv(path)
    return path


def results_of(output: str) -> dict[int, dict]:
    return {each["version"]: each for each in json_lines(output) if each["type"] == "result"}


def digests(results: dict[int, dict]) -> dict[int, str]:
    return {version: result["digest"] for version, result in results.items()}


def history(cluster: LocalCluster, view: str) -> dict[int, dict]:
    def whole(version: int) -> dict | None:
        status, body = cluster.get(f"/v1/results/{version}?view={view}")
        return json.loads(body) if status == 200 and "digest" in json.loads(body) else None

    return {version: wait_for(lambda version=version: whole(version)) for version in TODAY}


def assert_is_the_unwind(result: dict) -> None:
    group = result["groups"][0]
    assert len(group["members"]) >= 9 and set(group["members"]) <= {*LONGS, *SHORTS}
    assert group["falling"] == [name for name in group["members"] if name in LONGS]
    assert group["falling_bp"] < group["rising_bp"]


def test_only_a_residual_view_sees_both_sides_as_one_group(market: Path) -> None:
    results = results_of(comove(*REPLAY, market, "--step", 60, "--residual").stdout)
    assert_is_the_unwind(results[UNWOUND])
    assert "no factors yet" in results[version_at(0, 50)]["notice"]
    # A day's first bar has no returns, so the day begins with its second.
    assert results[version_at(1, 1)].get("factors_from") is None
    assert results[UNWOUND]["factors_from"] == version_at(2, 2)
    calm = [result for version, result in results.items() if version < UNWOUND - 20 * 60]
    assert max(len(group["members"]) for each in calm for group in each["groups"]) < 5
    assert [event["kind"] for each in results.values() for event in each["events"]] == ["formed"]

    at = ["--step", 60, "--from", UNWOUND, "--to", UNWOUND]
    for group in results_of(comove(*REPLAY, market, *at, "--emerging").stdout)[UNWOUND]["groups"]:
        assert not ({*group["members"]} & {*LONGS} and {*group["members"]} & {*SHORTS})
    text = comove("replay", market, *at, "--residual").stdout
    assert "rising: S01" in text and "falling: S01" in text
    alerts = comove(*REPLAY, market, "--step", 60, "--residual", "--rule",
                    '{"when":"crowd","size":5}').stdout
    assert json_lines(alerts)
    for alert in json_lines(alerts):
        assert UNWOUND - 20 * 60 < alert["version"] <= UNWOUND


def test_a_cluster_has_the_windows_of_the_file_and_keeps_them(tmp_path: Path, market: Path) -> None:
    returns = read_returns(market, RULES)
    listed = SYMBOLS[5:60]
    of_file = results_of(comove(*REPLAY, market, "--step", 60, "--residual").stdout)
    with LocalCluster(tmp_path, *FLAGS) as cluster:
        cluster.run("views", "list")
        assert put(cluster, "desk", listed, residual=True)["inherited"] == ["threshold", "window"]
        cluster.run("feed", market)
        assert "fitted on 2 days" in cluster.run("factors", "show").stdout
        table = Table.from_csv(cluster.run("factors", "show", "--csv").stdout)
        assert len({"S001", "S005"} & table.rows.keys()) == 1 and "S000" not in table.rows
        assert len(table.rows) == NAMES - 2

        whole, desk = history(cluster, "unwinds"), history(cluster, "desk")
        assert digests(whole) == digests({version: of_file[version] for version in TODAY})
        tables = {TODAY[2]: table}
        for version in TODAY[21::3]:
            ResidualWindow(returns, version, tables).check(whole[version])
            ResidualWindow(returns, version, tables).check(of_file[version])
            of_list = ResidualWindow(returns, version, tables, symbols=listed)
            of_list.check(desk[version])
        assert_is_the_unwind(whole[UNWOUND])
        assert_is_the_unwind(desk[UNWOUND])
        check_detail(cluster, whole[UNWOUND], ResidualWindow(returns, UNWOUND, tables))

        wiped = cluster.nodes("gateway")[0]["data"]
        cluster.stop()
        shutil.rmtree(wiped)
        cluster.start()
        assert digests(history(cluster, "unwinds")) == digests(whole)
        for flags in (["--view", "unwinds"], ["--residual"]):
            assert digests(results_of(cluster.run(*REPLAY, *flags).stdout)) == digests(of_file)
        at = ["--from", UNWOUND, "--to", UNWOUND]
        for flags, expected in ((["--view", "desk"], desk), (["--residual"], whole),
                                (["--view", "unwinds", "--min-moves", 19], whole)):
            replayed = results_of(cluster.run(*REPLAY, *flags, *at).stdout)
            assert replayed[UNWOUND]["digest"] == expected[UNWOUND]["digest"], flags
        graph = cluster.run("export", "graph", "--view", "unwinds", "--version", UNWOUND).stdout
        assert f"c digest {whole[UNWOUND]['digest']}" in graph


def test_an_exposure_has_the_longs_and_shorts_in_each_side(tmp_path: Path, market: Path) -> None:
    random = np.random.default_rng(3)
    books = pd.DataFrame(random.integers(-99, 100, (NAMES, 5)), SYMBOLS).add_prefix("b")
    books["crowded"] = 50 * (books.index.isin(LONGS).astype(int) - books.index.isin(SHORTS))
    with LocalCluster(tmp_path, *FLAGS) as cluster:
        cluster.run("views", "list")
        for name, book in books.items():
            body = {"positions": {symbol: int(value) for symbol, value in book.items() if value}}
            assert ask(cluster, "PUT", f"/v1/books/{name}", body)[0] == 201
        cluster.run("feed", market)
        result = history(cluster, "unwinds")[UNWOUND]
        assert_is_the_unwind(result)
        group = result["groups"][0]
        answer = get(cluster, f"/v1/results/{UNWOUND}/groups/{group['id']}/exposure?view=unwinds")

    def sides(held: pd.DataFrame) -> list[dict]:
        planted = (held[held.index.isin({*side} & {*group["members"]})] for side in (SHORTS, LONGS))
        return [{"long": it[it > 0].sum().sum(), "short": it[it < 0].sum().sum()} for it in planted]

    assert {it["name"]: it["sides"] for it in answer["books"]} == {
        name: sides(books[[name]]) for name in books}
    assert answer["total"]["sides"] == sides(books)
    assert all(amount for side in sides(books) for amount in side.values())
    worst = answer["books"][0]
    assert worst["name"] == "crowded" and worst["gain_per_sd"] < 0


def check_detail(cluster: LocalCluster, result: dict, window: ResidualWindow) -> None:
    group = result["groups"][0]
    members = window.columns(group["members"])
    detail = get(cluster, f"/v1/results/{UNWOUND}/groups/{group['id']}?view=unwinds")
    units = window.units[:, members]
    assert np.allclose(detail["correlations"], units.T @ units, atol=1e-4)

    rows = cluster.get(f"/v1/results/{UNWOUND}?view=unwinds&format=csv")[1].splitlines()
    sides = [row.rsplit(",", 1)[1] for row in rows[:len(members) + 1]]
    assert sides == ["side"] + ["falling" if name in LONGS else "rising"
                                for name in group["members"]]

    window.x[:, window.falling(members)] *= -1
    expected = window.correlations_with(members)
    related = get(cluster, f"/v1/related?view=unwinds&version={UNWOUND}&group={group['id']}")
    for each in related["with"][:3] + related["against"][:3]:
        column = window.column[each["symbol"]]
        assert not window.moved[column] or abs(each["correlation"] - expected[column]) < 1e-3


def test_a_firms_own_table_applies_until_it_is_dropped(tmp_path: Path, market: Path,
                                                       model: Path) -> None:
    returns = read_returns(market, RULES)
    own = results_of(comove(*REPLAY, market, "--step", 60, "--residual", "--factors", model).stdout)
    assert_is_the_unwind(own[UNWOUND])
    assert own[version_at(0, 50)]["edges"] > 0
    with LocalCluster(tmp_path, "--step", 60, "--searchers", 1) as cluster:
        assert "no view is residual" in cluster.run("factors", "show").stdout
        loaded = cluster.run("factors", "load", model).stdout
        assert loaded.startswith(f"{SECTORS + 1} factors of {2 * NAMES} symbols, loaded")
        assert cluster.run("factors", "load", model).stdout == loaded
        cluster.run("views", "create", "all", "--symbols", ",".join(SYMBOLS), "--residual")
        cluster.run("feed", market)
        live = history(cluster, "all")
        assert digests(live) == digests({version: own[version] for version in TODAY})
        tables = {0: Table.from_csv(cluster.run("factors", "show", "--csv").stdout)}
        for version in TODAY[11::5]:
            ResidualWindow(returns, version, tables).check(live[version])

        cluster.run("factors", "drop")
        more = pd.DataFrame(100.0, [LAST, LAST + 60], SYMBOLS)
        cluster.run("feed", write_quotes(tmp_path / "more.csv", more))
        wait_for(lambda: "fitted on 2 days" in cluster.run("factors", "show").stdout)
        assert digests(history(cluster, "all")) == digests(live)

        for fields in ({"threshold": 0.5}, {"window": 121}, {"robust": True}, {"horizon": 2}):
            body = {"symbols": SYMBOLS, "residual": True, **fields}
            status, answer, _ = ask(cluster, "PUT", "/v1/views/bad", body)
            assert status == 400 and "residual view" in str(answer)


def test_a_live_rule_is_interrupted_until_a_table_has_the_market(tmp_path: Path) -> None:
    def alerts(**fields: str) -> list[dict]:
        found = get(cluster, "/v1/alerts")["alerts"]
        return [alert for alert in found if fields.items() <= alert.items()]

    right, wrong = tmp_path / "right.csv", tmp_path / "wrong.csv"
    right.write_text("symbol,market\n" + "".join(f"{name},1\n" for name in SYMBOLS + ENERGY))
    wrong.write_text(right.read_text().lower())
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--view", "unwinds,residual") as cluster:
        cluster.run("factors", "load", wrong)
        cluster.run("views", "list")
        rule = {"when": "crowd", "size": 5, "view": "unwinds"}
        assert ask(cluster, "PUT", "/v1/rules/crowds", rule)[0] == 201
        start_feed(cluster, [ENERGY], history_s=30, loners=SYMBOLS)
        wait_for(lambda: alerts(reason="no factors"))
        result = wait_for(lambda: cluster.latest("unwinds"))
        assert "too few of the instruments" in result["notice"] and "factors_from" not in result
        refused = cluster.run("factors", "load", wrong, check=False)
        assert refused.returncode != 0 and "has 0 of the market's 106" in refused.stderr

        after = int(cluster.run("factors", "load", right).stdout.split()[-1])
        (alert, *_) = wait_for(lambda: alerts(kind="crowd"), 120)
        assert len({*alert["members"]} & {*ENERGY}) >= 5
        assert wait_for(lambda: cluster.latest("unwinds"))["factors_from"] == after + 1


@pytest.mark.parametrize("text, reason", [
    ("", "must start with a heading"),
    ("symbol,volatility\nA,1\n", "1 to 100 factors"),
    ("symbol,market\nA,1\n", "7 to 131072 symbols"),
    ("symbol,market\nA,1\nB,nan\n", "line 3: market is \"nan\""),
    ("symbol,market\nA,1,2\n", "line 2: it has 3 cells"),
    ("symbol,volatility,market\nA,0,1\n", "volatility must be above 0"),
    (",symbol,market\n0,A,1\n", 'the column "" does not look like a factor'),
    ("symbol,market,Specific Risk\nA,1,1\n", '"specific risk" does not look like'),
    ("symbol,weight,gain,loading_1\nA,1,1,1\n", '"weight" does not look like'),
    ("\ufeffTicker,market\r\n" + "".join(f"{name} US,1\r\n" for name in SYMBOLS),
     "has 0 of the market's 100 symbols"),
    ("symbol,market\nA,1\nA,2\n", "A comes twice"),
    ("symbol,market\n", "no rows"),
    ("symbol,market\nA,1\nTotal,1\n", 'line 3: "Total" may be a sum'),
    ("symbol;market\nA;1,250\n", 'line 2: market is "1,250"'),
    ("symbol;market\nA;0,5\nB;1.250\n", 'line 3: market is "1.250"'),
    ("symbol,market\n" + "".join(f"{name},0\n" for name in SYMBOLS), "every exposure is 0"),
])
def test_a_bad_model_is_refused(tmp_path: Path, market: Path, text: str, reason: str) -> None:
    (tmp_path / "model.csv").write_text(text)
    refused = comove("replay", market, "--residual", "--factors", tmp_path / "model.csv",
                     check=False)
    assert refused.returncode != 0 and reason in refused.stderr


def test_a_model_is_read_as_spreadsheets_save_it(tmp_path: Path, market: Path) -> None:
    def digests(text: str) -> list[str]:
        (file := tmp_path / "model.csv").write_bytes(text.encode())
        done = comove("replay", market, "--residual", "--factors", file, "--json")
        return [line["digest"] for line in json_lines(done.stdout) if "digest" in line]

    plain = "symbol,market,oil\n" + "".join(
        f"{name},1.25,{(place % 7 - 3) / 4}\n" for place, name in enumerate(SYMBOLS))
    wanted = digests(plain)
    assert wanted
    for saved in (plain.replace(",", ";").replace(".", ","), plain.replace(",", "\t"),
                  plain.replace("\n", "\r"), plain.replace("-", "\u2212"),
                  f"Risk model,,\n,,\n{plain},,\n", plain.replace("\n", ",\n")):
        assert digests(saved) == wanted, saved[:60]
