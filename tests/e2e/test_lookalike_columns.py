"""Times that look like others are asked about, and what trades say of themselves is not."""

import datetime
import math
import random
import re

import pytest

from support import comove
from support.vendor_files import START, save, text


def read(folder, header, rows, *flags):
    return comove("read", save(folder, {"AAA.csv": text(header, rows)}), *flags, check=False)


@pytest.mark.parametrize("time", ["19:55.4", "2025-02-13 19:55.4"])
def test_minutes_and_seconds_are_not_hours_and_minutes(tmp_path, time):
    done = read(tmp_path, "time,price", [f"{time},100"], "--date", "2025-02-13")
    assert done.returncode == 1 and "is not a time" in done.stderr


@pytest.mark.parametrize("hours", [1, 24, 72])
@pytest.mark.parametrize("spell", ["{:%Y%m%d%H}", "{:%y%m%d%H%M}", "{:%y%m%d%H%M%S}"])
def test_packed_dates_are_not_epoch_times(tmp_path, spell, hours):
    times = [datetime.datetime(2025, 2, 11) + datetime.timedelta(hours=n) for n in range(hours)]
    right = read(tmp_path, "time,price", [f"{time},100" for time in times]).stdout
    rows = [f"{spell.format(time)},100" for time in times]
    advice = re.search(r"--time-format \S+", read(tmp_path, "time,price", rows).stderr)[0]
    assert read(tmp_path, "time,price", rows, *advice.split()).stdout == right
    unit = "ms" if "S" in spell else "s"
    assert read(tmp_path, "time,price", rows, "--time-unit", unit).returncode == 0


@pytest.mark.parametrize("first, gap", [
    (2025021100, 2), (2025021100, 60), (250214400000, 86_400_000), (201101020930, 1)])
def test_other_times_of_those_sizes_are_read(tmp_path, first, gap):
    rows = [f"{first + gap * n},100" for n in range(20)]
    assert read(tmp_path, "time,price", rows).returncode == 0


def test_epoch_seconds_that_look_like_dates_are_settled_by_others_near_them(tmp_path):
    files = {"A.csv": text("time,price", ["1704071000,100"]),
             "B.csv": text("time,price", ["1704071060,100"])}
    assert comove("read", save(tmp_path, files)).stdout.count("\n") == 3
    files["C.csv"] = text("time,price", ["2025021110,100"])
    assert "C.csv:2: the times" in comove("read", save(tmp_path, files), check=False).stderr


@pytest.mark.parametrize("headings, cells", [
    ("side", lambda buys, size, luck: "unknown" if luck < 0.01 else "buy" if buys else "sell"),
    ("BidVolume,AskVolume", lambda buys, size, luck: f"{size * (not buys)},{size * buys}"),
    ("is_buy", lambda buys, size, luck: int(buys)),
    ("conditions", lambda buys, size, luck: "I" if size < 100 else "F" if luck < 0.3 else "@"),
])
def test_trades_that_bounce_are_one_series(tmp_path, headings, cells):
    draw, bid, rows = random.Random(0), 30_000.0, []
    for second in range(3000):
        bid += draw.gauss(0, 2)
        buys = draw.random() < 0.5
        own = cells(buys, draw.choice([1, 5, 100, 200]), draw.random())
        rows.append(f"{START + second},{(math.floor(bid) + 12 * buys) / 100:.2f},{own}")
    done = read(tmp_path, f"time,price,{headings}", rows)
    assert done.returncode == 0 and done.stdout.count("\n") == 3001, done.stderr


def test_bids_and_asks_in_turn_are_not_trades(tmp_path):
    draw, bid, rows = random.Random(0), 30_000.0, []
    for second in range(1000):
        bid += draw.gauss(0, 2)
        rows += [f"{START + second},{math.floor(bid) / 100:.2f},100,0",
                 f"{START + second},{(math.floor(bid) + 12) / 100:.2f},0,100"]
    assert "several series" in read(tmp_path, "time,price,BidVolume,AskVolume", rows).stderr
