"""Bars that do not fit those beside them: in another file, an earlier feed or another market."""

import datetime
import random
import re

import pytest

from support import LocalCluster, comove
from support.vendor_files import DAILY, START, save, text


def date(day):
    return datetime.date(2024, 1, 1) + datetime.timedelta(day)


def walks(count, shared=0.01):
    """Pairs of prices, which move together unless `shared` is 0."""
    draw, pair = random.Random(1), (100.0, 50.0)
    for _ in range(count):
        move = draw.gauss(0, shared)
        yield (pair := tuple(price * (1 + move + draw.gauss(0, 0.003)) for price in pair))


def closes(path, days, split_on=0, ratio=1):
    """Before that day, A's prices are `ratio` times as high. Its row says so if that is under 2."""
    rows = [f"{date(day)},A,{a * (ratio if day < split_on else 1):.4f},"
            f"{ratio if day == split_on and ratio < 2 else 1}\n{date(day)},B,{b:.4f},1"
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
        cluster.run("feed", closes(tmp_path / "a.csv", range(40), 20, 2), "--jumps", "rescale")
    cluster.run("feed", closes(tmp_path / "b.csv", range(40, 50)))
    right = comove("export", "correlations", closes(tmp_path / "c.csv", range(50)), *DAILY,
                   "--window", 50, *on_day(50))
    fed = cluster.run("export", "correlations", *on_day(50))
    assert correlation(fed) == pytest.approx(correlation(right), abs=1e-4)


@pytest.mark.parametrize("ratio", [2, 1.5])
def test_a_split_after_stored_prices_is_seen_wherever_the_feeds_are_cut(cluster, tmp_path, ratio):
    cluster.run("feed", closes(tmp_path / "a.csv", range(20), 50, ratio))
    stored = cluster.run("export", "quotes").stdout
    for days, split_on, flags in [(range(20, 30), 20, []),
                                  (range(20, 30), 20, ["--jumps", "rescale"]),
                                  (range(20, 30), 25, ["--jumps", "rescale"]),
                                  (range(30), 25, ["--jumps", "rescale"])]:
        path = closes(tmp_path / "b.csv", days, split_on, ratio)
        done = cluster.run("feed", path, *flags, check=False)
        assert done.returncode == 1 and "its last price in the cluster" in done.stderr
    assert cluster.run("export", "quotes").stdout == stored
    cluster.run("feed", closes(tmp_path / "b.csv", range(20, 30), 20, ratio), "--jumps", "keep")


def hourly(pairs, later, heading="time"):
    """Seven bars a day. B's rows are stamped an hour later than A's, and begin at pairs[later]."""
    def rows(symbol, first, hour):
        return [f"{START + i // 7 * 86_400 + (i % 7 + hour) * 3600},"
                f"{pairs[i // 7 * 8 + i % 7 + first][symbol]:.4f}" for i in range(70)]
    return {"A.csv": text("time,close", rows(0, 0, 0)),
            "B.csv": text(f"{heading},close", rows(1, later, 1))}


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


def test_the_advice_for_one_markets_long_holiday_keeps_its_reopening(tmp_path):
    rows = [f"{date(day)},,,7" if 25 <= day < 36 else f"{date(day)},{a:.4f},{b:.4f},7"
            for day, (a, b) in enumerate(walks(50))]
    path = save(tmp_path, {"q.csv": text("date,AAA,BBB,CCC", rows)})
    export = ["export", "correlations", path, *DAILY, *on_day(50)]
    gap = int(re.search(r"give --max-gap (\d+)", comove(*export).stderr)[1])
    advised, short, endless = (comove(*export, "--max-gap", one) for one in (gap, gap - 1, 99))
    assert advised.stdout == endless.stdout != short.stdout and "--max-gap" not in advised.stderr


@pytest.mark.parametrize("forms", [("NESTL\u00c9", "NESTLE\u0301"), ("\u30ac", "\u30ab\u3099"),
                                   ("\uc0bc\uc131", "\u1109\u1161\u11b7\u1109\u1165\u11bc")])
def test_two_unicode_forms_of_a_symbol_are_noted(tmp_path, forms):
    def report(*symbols):
        rows = [f"{START},{symbol},100" for symbol in symbols]
        return comove("read", save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})).stderr
    assert "Unicode form" in report(*forms)
    assert "Unicode form" not in report(forms[1], "NESTLE", "CAF\u00c9")
