"""What files and replays still get wrong."""

import datetime
import random

from support import LocalCluster, comove, json_lines
from support.bugs import known_bug, promised
from support.vendor_files import DAILY, START, save, text


@known_bug(170)
def test_one_markets_long_holiday_is_no_gap(tmp_path):
    draw, rows = random.Random(1), []
    for day in range(50):
        level = 100 if day < 36 else 92
        pair = [f"{draw.gauss(level, 0.3):.2f}" * (not 25 <= day < 36) for _ in range(2)]
        rows.append(f"{datetime.date(2025, 1, 1) + datetime.timedelta(day)},{','.join(pair)},7")
    export = ["export", "correlations", save(tmp_path, {"q.csv": text("date,AAA,BBB,CCC", rows)}),
              *DAILY, "--version", "2025-02-20T00:00Z"]
    plain, patient = comove(*export), comove(*export, "--max-gap", 20)
    with promised():
        assert plain.stdout == patient.stdout


@known_bug(111)
def test_a_replay_from_the_seals_does_not_call_quoted_names_quiet(tmp_path):
    draw, price, rows = random.Random(1), 100, []
    for second in range(400):
        price += draw.gauss(0, 0.1) if second % 20 == 0 else 0
        rows += [f"{START + second},S{i},{price + i:.4f}" for i in range(5)]
    path = save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 40,
                      "--min-moves", 8) as cluster:
        cluster.run("feed", path)
        done = cluster.run("replay", "--stored-returns", "--json", "--window", 300,
                           "--from", START + 350)
    groups = [result["groups"][0] for result in json_lines(done.stdout)]
    with promised():
        assert not any(group.get("quiet") for group in groups)


@known_bug("fixesD-5")
def test_a_late_print_in_an_autumn_weekends_night_is_no_change_of_clocks(tmp_path):
    rows = [f"2024-10-13 01:{minute},A,7" for minute in (50, 51, 52, 12, 53, 54)]
    path = save(tmp_path, {"q.csv": text("time,symbol,price", rows)})
    with promised():
        assert comove("read", path, check=False).returncode == 0


@known_bug("fixesD-5")
def test_trades_may_bounce_under_any_heading(tmp_path):
    draw, price, rows = random.Random(1), 100, []
    for second in range(600):
        price, buys = price + draw.gauss(0, 0.02), draw.randrange(2)
        rows.append(f"{START + second},A,{price + 0.2 * buys:.2f},{buys}")
    path = save(tmp_path, {"q.csv": text("time,symbol,price,flag", rows)})
    with promised():
        assert comove("read", path, check=False).returncode == 0


@known_bug("fixesD-6")
def test_a_plain_file_with_some_sides_of_zero_is_asked_about(tmp_path):
    sides = ["50.1,50.2", "50.1,50.3", "50.1,50.2", "50,0", "0,50.2"] * 50
    rows = [f"{START + i}000000000,A,{quote}" for i, quote in enumerate(sides)]
    path = save(tmp_path, {"q.csv": text("ts,symbol,bid,ask", rows)})
    with promised():
        assert "--missing-side" in comove("read", path, check=False).stderr
