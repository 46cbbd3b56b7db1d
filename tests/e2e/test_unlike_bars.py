"""Bars that do not fit those beside them: in another file, an earlier feed or another market."""

import datetime
import random
import re
import subprocess
from pathlib import Path

import pytest

from support import BINARY, LocalCluster, comove
from support.vendor_files import DAILY, START, save, text


def date(day):
    return datetime.date(2024, 1, 1) + datetime.timedelta(day)


def walks(count, shared=0.01):
    """Pairs of prices, which move together unless `shared` is 0."""
    draw, pair = random.Random(1), (100.0, 50.0)
    for _ in range(count):
        move = draw.gauss(0, shared)
        yield (pair := tuple(price * (1 + move + draw.gauss(0, 0.003)) for price in pair))


def closes(path, days, split_on=0, ratio=1, is_stated=True):
    """Before that day, A's prices are `ratio` times as high."""
    rows = [f"{date(day)},A,{a * (ratio if day < split_on else 1):.4f},"
            f"{ratio if day == split_on and is_stated else 1}\n{date(day)},B,{b:.4f},1"
            for day, (a, b) in enumerate(walks(max(days) + 1)) if day in days]
    path.write_text(text("date,symbol,close,split_ratio", rows))
    return path


def correlation(done):
    return float(done.stdout.split(",")[-1])


def on_day(day):
    return ["--version", f"{date(day)}T00:00Z"]


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY, "--window", 50) as running:
        yield running


def test_rescaled_history_goes_on_in_the_next_file(cluster, tmp_path):
    for _ in range(2):
        cluster.run("feed", closes(tmp_path / "a.csv", range(40), 20, 2))
    cluster.run("feed", closes(tmp_path / "b.csv", range(40, 50)))
    right = comove("export", "correlations", closes(tmp_path / "c.csv", range(50)), *DAILY,
                   "--window", 50, *on_day(50))
    fed = cluster.run("export", "correlations", *on_day(50))
    assert correlation(fed) == pytest.approx(correlation(right), abs=1e-4)


def test_an_unstated_split_between_two_feeds_is_seen(cluster, tmp_path):
    cluster.run("feed", closes(tmp_path / "a.csv", range(20), 50, 2))
    stored = cluster.run("export", "quotes").stdout
    path = closes(tmp_path / "b.csv", range(20, 30), 20, 2, is_stated=False)
    done = cluster.run("feed", path, check=False)
    assert done.returncode == 1 and "its last price in the cluster" in done.stderr
    assert cluster.run("export", "quotes").stdout == stored
    cluster.run("feed", path, "--jumps", "keep")


@pytest.mark.parametrize("split_on", [20, 25])
def test_a_follower_stops_at_an_unstated_split(cluster, tmp_path, split_on):
    def follow(days, *flags):
        command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *flags]
        rows = closes(tmp_path / "b.csv", days, split_on, 2, is_stated=False).read_text()
        return subprocess.run(command, input=rows, text=True, capture_output=True, timeout=120)

    def stored():
        return cluster.run("export", "quotes").stdout.count("\n") - 1

    cluster.run("feed", closes(tmp_path / "a.csv", range(20), 50, 2))
    done = follow(range(20, 30))
    assert done.returncode == 1 and "--jumps keep" in done.stderr
    assert f"standard input:{2 * (split_on - 20) + 2}:" in done.stderr
    assert stored() == 2 * split_on
    assert follow(range(split_on, 30), "--jumps", "keep").returncode == 0
    assert stored() == 60


def test_a_file_of_daily_prices_that_grows_by_its_second_date_is_stored_once(cluster, tmp_path):
    rows = [f"2025-03-{day}T16:00:00-04:00,{symbol},100" for day in (17, 18) for symbol in "AB"]
    for count in (2, 4):
        cluster.run("feed", save(tmp_path, {"q.csv": text("time,symbol,price", rows[:count])}))
    assert cluster.run("export", "quotes").stdout.count("\n") == 5


@pytest.mark.parametrize("gap", [86_400, 60])
def test_a_follower_dates_its_rows_as_a_file_does(cluster, tmp_path, gap):
    rows = [f"{1_741_705_200 + gap * i},A,{100 + i}" for i in range(4)]
    path = save(tmp_path, {"q.csv": text("timestamp,symbol,close", rows)})
    zone = ["--zone", "Asia/Tokyo"]
    command = [BINARY, "feed", "-", "--follow", "--cluster", cluster.file, *zone]
    done = subprocess.run(command, input=path.read_text(), text=True, capture_output=True)
    assert done.returncode == 0, done.stderr
    stored = cluster.run("export", "quotes").stdout.splitlines()[1:]
    right = comove("read", path, *DAILY, *zone).stdout.splitlines()[1:]
    assert [row.rsplit(",", 1)[0] for row in stored] == right


@pytest.mark.parametrize("splitter", "AB")
def test_a_folder_that_gains_a_split_is_stored_once(tmp_path, splitter):
    (folder := tmp_path / "bars").mkdir()
    table = folder / "splits.csv"
    table.write_text(f"symbol,date,ratio\n{splitter},{START + 129_600},4")
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 60) as cluster:
        for day in range(4):
            rows = [f"{START + 86_400 * day + 60 * minute},{symbol},"
                    f"{(100 + minute % 3) / (4 if symbol == splitter and day > 1 else 1)}"
                    for minute in range(20) for symbol in "AB"]
            (folder / f"{day}.csv").write_text(text("time,symbol,close", rows))
            cluster.run("feed", folder, "--splits", table)
        assert cluster.run("export", "quotes").stdout.count(",\n") == 160


def hourly(pairs, later, heading="time"):
    """Seven bars a day. B's rows are stamped an hour later than A's, and begin at pairs[later]."""
    def rows(symbol, first, hour):
        return [f"{START + i // 7 * 86_400 + (i % 7 + hour) * 3600},"
                f"{pairs[i // 7 * 8 + i % 7 + first][symbol]:.4f}" for i in range(70)]
    return {"A.csv": text("time,close", rows(0, 0, 0)),
            "B.csv": text(f"{heading},close", rows(1, later, 1))}


def test_a_schema_keeps_the_check_for_late_bars_until_a_person_answers(tmp_path):
    late = save(tmp_path / "late", hourly(list(walks(80)), 0))
    flags = ["--step", 3600, "--schema", schema := tmp_path / "schema.toml"]
    comove("describe", late / "A.csv", "--step", 3600, "--out", schema)
    assert "are all 3600 s after" in comove("read", late, *flags, check=False).stderr
    comove("describe", late, "--step", 3600, "--bar-seconds", 3600, "--out", schema)
    comove("read", late, *flags)


def test_bars_stamped_with_their_end_beside_others_are_found_by_their_moves(tmp_path):
    pairs, flags = list(walks(80)), ["--step", 3600]
    said = comove("read", save(tmp_path, hourly(pairs, 0)), *flags, check=False).stderr
    advice = re.search(r'"B" are all 3600 s after.* time (\w+) and give (\S+) (\d+)', said)
    done = comove("export", "correlations", save(tmp_path, hourly(pairs, 0, advice[1])), *flags,
                  advice[2], advice[3], "--trading-time", "--version", START + 9 * 86_400 + 3600)
    assert correlation(done) > 0.8


@pytest.mark.parametrize("shared", [0, 0.01])
def test_a_market_that_opens_a_bar_later_is_read(tmp_path, shared):
    comove("read", save(tmp_path, hourly(list(walks(80, shared)), 1)), "--step", 3600)


@pytest.mark.parametrize("reopens, flags", [(36, ["--max-gap", 10]), (42, [])])
def test_the_advice_for_one_markets_long_holiday_keeps_its_reopening(tmp_path, reopens, flags):
    rows = [f"{date(day)},,,7" if 25 <= day < reopens else f"{date(day)},{a:.4f},{b:.4f},7"
            for day, (a, b) in enumerate(walks(50))]
    path = save(tmp_path, {"q.csv": text("date,AAA,BBB,CCC", rows)})
    export = ["export", "correlations", path, *DAILY, *on_day(50)]
    gap = int(re.search(r"give --max-gap (\d+)", comove(*export, *flags).stderr)[1])
    advised, short, endless = (comove(*export, "--max-gap", one) for one in (gap, gap - 1, 99))
    assert advised.stdout == endless.stdout != short.stdout and "--max-gap" not in advised.stderr


def test_one_markets_long_holiday_is_no_gap(cluster, tmp_path):
    rows = [f"{date(day)},,,7" if 25 <= day < 38 else f"{date(day)},{a:.4f},{b:.4f},7"
            for day, (a, b) in enumerate(walks(50))]
    path = save(tmp_path, {"q.csv": text("date,AAA,BBB,CCC", rows)})
    export = ["export", "correlations", *on_day(50)]
    plain, endless = (comove(*export, path, *DAILY, "--window", 50, *more)
                      for more in ([], ["--max-gap", 99]))
    cluster.run("feed", path)
    assert plain.stdout == endless.stdout == cluster.run(*export).stdout


@pytest.mark.parametrize("forms", [("NESTL\u00c9", "NESTLE\u0301"), ("\u30ac", "\u30ab\u3099"),
                                   ("\uc0bc\uc131", "\u1109\u1161\u11b7\u1109\u1165\u11bc")])
def test_two_unicode_forms_of_a_symbol_are_noted(tmp_path, forms):
    def report(*symbols):
        rows = [f"{START},{symbol},100" for symbol in symbols]
        return comove("read", save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})).stderr
    assert "Unicode form" in report(*forms)
    assert "Unicode form" not in report(forms[1], "NESTLE", "CAF\u00c9")


def closes_a_day_apart(shared: float, weekdays: range, heading: str = "date") -> dict[str, str]:
    """B dates each close by the following midnight."""
    days = [(day, pair) for day, pair in enumerate(walks(90, shared), 4) if day % 7 in weekdays]
    return {f"{name}.csv": text(f"{heading if late else 'date'},close",
                                [f"{date(day + late)},{pair[late]:.4f}" for day, pair in days])
            for late, name in enumerate("AB")}


@pytest.mark.parametrize("shared, weekdays", [(0.01, range(7)), (0.01, range(5)), (0, range(5))])
def test_daily_closes_that_are_dated_a_day_apart_are_refused(
    tmp_path: Path, shared: float, weekdays: range
) -> None:
    done = comove("read", save(tmp_path, closes_a_day_apart(shared, weekdays)), *DAILY, check=False)
    assert done.returncode == 1 and "close_time and give --bar-seconds 86400" in done.stderr
    path = save(tmp_path, closes_a_day_apart(shared, weekdays, "close_time"))
    rows = comove("read", path, *DAILY, "--bar-seconds", 86_400).stdout.splitlines()[1:]
    first, second = ([int(row[:10]) // 86_400 for row in rows if name in row] for name in "AB")
    assert first == second


def test_a_market_that_follows_another_a_day_later_is_read(tmp_path: Path) -> None:
    days = [day for day in range(120) if day % 7 < 5]
    comove("read", save(tmp_path, {f"{name}.csv": text("date,close", [
        f"{date(day)},{pair[late]:.4f}" for day, pair in zip(days[late:], walks(80))])
        for late, name in enumerate("AB")}), *DAILY)
