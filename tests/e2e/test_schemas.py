"""`comove describe` writes what a file proves, and a command with that schema only obeys it."""

import subprocess
import tomllib
from pathlib import Path

import pytest

from e2e.test_misread_files import READ, REFUSED, START
from support import BINARY, LocalCluster, comove
from support.vendor_files import save, text

GERMAN = "Date;Ticker;Price\n11/03/2025 10:00;A;1,234\n"
NEWEST_FIRST = "ts,symbol,price\n1741617002,A,3\n1741617001,A,2\n1741617000,A,1\n"
HOURLY = [f"2024-03-14T{hour}:30:00Z,A,100.{hour}" for hour in range(14, 20)]


def schema_of(tmp_path: Path, content: str, *flags: object) -> list[object]:
    (tmp_path / "first.csv").write_text(content)
    comove("describe", tmp_path / "first.csv", "--out", tmp_path / "schema.toml", *flags)
    return ["--schema", tmp_path / "schema.toml"]


def read(tmp_path: Path, content: str, *flags: object) -> subprocess.CompletedProcess[str]:
    (tmp_path / "next.csv").write_text(content)
    return comove("read", tmp_path / "next.csv", *flags, check=False)


def test_it_shows_the_first_quotes_and_prints_the_flags_that_read_them(tmp_path: Path) -> None:
    rows = "13/03/2025 10:00:00;N;A;1,5;1,55\n13/03/2025 10:00:01;N;B;2,5;2,55\n"
    path = save(tmp_path, {"q.csv": "Prices\nTime;Exchange;Ticker;Bid;Offer\n" + rows})
    done = comove("describe", path, "--zone", "Europe/Berlin")
    assert "  2025-03-13 09:00:01.000000000 UTC  B  2.5  2.55\n" in done.stderr
    assert tomllib.loads(done.stdout) == {
        "separator": ";", "headings": ["Time", "Exchange", "Ticker", "Bid", "Offer"],
        "layout": "long", "time-column": "Time", "symbol-column": "Ticker", "bid-column": "Bid",
        "ask-column": "Offer", "venue-column": "Exchange", "zone": "Europe/Berlin",
        "date-order": "dmy", "rows": "quotes", "row-order": "oldest-first", "decimal": "comma"}


@pytest.mark.parametrize("name", READ)
def test_a_saved_schema_gives_the_right_values(tmp_path: Path, name: str) -> None:
    path, schema = READ[name].save(tmp_path / "in"), tmp_path / "schema.toml"
    comove("describe", path, "--out", schema, *READ[name].flags.split())
    READ[name].assert_right(path, f"--schema {schema}")


@pytest.mark.parametrize("first, later, flag, quote", [
    (GERMAN + "13/03/2025 10:00;A;1,5\n", GERMAN, "--decimal", "1741687200000000000,A,1.234,1.234"),
    (NEWEST_FIRST, "ts,symbol,price\n1741617000,A,2\n1741617000,A,1\n", "--row-order",
     "1741617000000000000,A,2,2"),
    (text("time,symbol,close", HOURLY), text("time,symbol,close", HOURLY[:1]), "--bar-seconds",
     "1710430199999999999,A,100.14,100.14"),
    (text("time,symbol,close", [f"{START + 60 * n},A,7" for n in range(5)]),
     text("time,symbol,close", HOURLY[:1]), "--bar-seconds",
     "1710426600000000000,A,100.14,100.14")])
def test_a_file_that_says_too_little_stops_unless_a_schema_says_the_rest(
    tmp_path: Path, first: str, later: str, flag: str, quote: str
) -> None:
    done = read(tmp_path, later, "--step", 60)
    assert done.returncode == 1 and flag in done.stderr
    schema = schema_of(tmp_path, first, "--step", 60)
    assert read(tmp_path, later, "--step", 60, *schema).stdout.splitlines()[-1] == quote


@pytest.mark.parametrize("first, later", [
    ("ts,symbol,price", "ts,symbol,price,adj_close"), ("ts,symbol,price", "symbol;time;price"),
    ("ts,AAA,BBB", "ts,bid,ask")])
def test_other_headings_are_an_error_also_in_a_folder(
    tmp_path: Path, first: str, later: str
) -> None:
    schema = schema_of(tmp_path, f"{first}\n{START},7,7\n")
    row = ["7", str(START), "7"] if ";" in later else [str(START), *"777"[:later.count(",")]]
    folder = save(tmp_path / "in", {"a.csv": f"{first}\n{START},7,7\n",
                                    "b.csv": text(later, [",;"[";" in later].join(row)])})
    done = comove("read", folder, *schema, check=False)
    assert done.returncode == 1 and "b.csv:1: the headings" in done.stderr


@pytest.mark.parametrize("message, flags", [
    ('{"type":"trade","data":[{"s":"A","p":%s,"t":%s}]}', ["--price-column", "data.p"]),
    ('{"ev":"Q","sym":"A","bp":1,"ap":%s,"t":%s}', ["--where", "ev=Q"])])
def test_json_has_a_schema_too(tmp_path: Path, message: str, flags: list[str]) -> None:
    schema = schema_of(tmp_path, message % (1.01, START), *flags)
    done = read(tmp_path, '{"new":1,' + message[1:] % (1.02, START + 1), *schema)
    assert done.stdout.endswith(",1.02\n") and f"\n{START + 1}000000000,A," in done.stdout


def test_a_wide_table_may_have_other_symbols(tmp_path: Path) -> None:
    schema = schema_of(tmp_path, f"ts,AAPL,CSCO\n,APPLE,CISCO\n{START},1,2\n", "--header-row", 1)
    done = read(tmp_path, f"ts,IBM,KO,F\n,IBM,COKE,FORD\n{START},1,2,3\n", *schema)
    assert [row.split(",")[1] for row in done.stdout.splitlines()[1:]] == ["IBM", "KO", "F"]


def test_a_flag_overrules_the_schema(tmp_path: Path) -> None:
    content = f"ts,symbol,bid,ask,last\n{START},A,100,101,7\n"
    done = read(tmp_path, content, *schema_of(tmp_path, content), "--price-column", "last")
    assert done.stdout.endswith(",A,7,7\n")


def test_any_text_survives_in_a_schema(tmp_path: Path) -> None:
    content = f'ts,"a ""b"", \\c",#平安,[x]\n{START},7,"1,2",y\n{START + 1},8,3,y\n'
    flags = ["--price-column", 'a "b", \\c', "--where", "#平安=1,2", "--where", "[x]=y",
             "--symbol-pattern", r"(\.csv)$"]
    done = read(tmp_path, content, *schema_of(tmp_path, content, *flags))
    assert done.stdout.splitlines()[1:] == [f"{START}000000000,.csv,7,7"]


@pytest.mark.parametrize("name",
                         ["two expiries", "swapped sides", "a change of clocks with no zone"])
def test_a_schema_hides_no_check_of_values(tmp_path: Path, name: str) -> None:
    case = REFUSED[name]
    content = case.save(tmp_path).read_text()
    schema = schema_of(tmp_path, "".join(content.splitlines(keepends=True)[:3]))
    done = read(tmp_path, content, *schema)
    assert done.returncode == 1 and case.cause in done.stderr


def test_files_that_need_different_schemas_get_none(tmp_path: Path) -> None:
    oldest_first = "ts,symbol,price\n1741617000,B,1\n1741617001,B,2\n1741617001,B,3\n"
    done = comove("describe", save(tmp_path, {"a.csv": NEWEST_FIRST, "b.csv": oldest_first}),
                  check=False)
    assert (done.returncode, done.stdout) == (1, "") and "no one schema" in done.stderr


@pytest.mark.parametrize("content, cause", [
    ("zone = ", "schema.toml:1: "),
    ('\nzones = "UTC"', 'schema.toml:2: no schema has the key "zones"'),
    ("skip-bad-rows = true", "no schema has the key"),
    ('schema = "schema.toml"', "no schema has the key"),
    ('layout = "tall"', "--layout: tall"),
    ("", "the schema lacks --time-column")])
def test_a_mistake_in_a_schema_is_named(tmp_path: Path, content: str, cause: str) -> None:
    (tmp_path / "schema.toml").write_text(content)
    done = read(tmp_path, NEWEST_FIRST, "--schema", tmp_path / "schema.toml")
    assert done.returncode == 1 and cause in done.stderr


def test_a_fed_file_resumes_under_its_schema_and_a_follower_obeys_it(tmp_path: Path) -> None:
    header = "time,symbol,close"
    schema = schema_of(tmp_path, text(header, HOURLY[:4]), "--step", 3600)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        cluster.run("feed", tmp_path / "first.csv")
        (tmp_path / "first.csv").write_text(text(header, HOURLY[:5]))
        cluster.run("feed", tmp_path / "first.csv", *schema)
        subprocess.run([BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *schema],
                       input=text(header, HOURLY[5:]), text=True, timeout=120, check=True)
        stored = cluster.run("export", "quotes").stdout.splitlines()[1:]
    right = read(tmp_path, text(header, HOURLY), "--step", 3600).stdout.splitlines()[1:]
    assert [row.rsplit(",", 1)[0] for row in stored] == right


def test_a_schema_keeps_the_check_for_an_added_date_until_a_person_answers(tmp_path: Path) -> None:
    sound = "date,time,symbol,price\n2025-03-10,2025-03-10 09:30:00,A,1\n"
    added = "date,time,symbol,price\n2025-03-11,2026-01-07 09:30:00,A,1\n"
    schema = schema_of(tmp_path, sound)
    assert "all have one date" in read(tmp_path, added, *schema).stderr
    assert read(tmp_path, added, *schema, "--time-column", "time").returncode == 0
    answered = schema_of(tmp_path, added, "--time-column", "time")
    assert read(tmp_path, added, *answered).returncode == 0
