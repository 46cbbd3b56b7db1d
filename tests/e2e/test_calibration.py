"""`calibrate` reports what its own advice gives."""

import json
import math
import random
from pathlib import Path

from support import LocalCluster, comove
from support.vendor_files import START, text


def calibrate(path, *flags):
    return json.loads(comove("calibrate", path, "--json", *flags).stdout)


def wide_file(path, rows):
    headings = "ts," + ",".join(f"S{i}" for i in range(len(rows[0])))
    path.write_text(text(headings, [f"{START + second}," + ",".join(f"{price:.4f}" for price in row)
                                    for second, row in enumerate(rows)]))
    return path


def test_a_longer_window_has_the_names_that_move_enough_only_there(tmp_path):
    """Eight of twenty liquid names share a faint move, and thirty others move every 15 s."""
    draw, prices, rows = random.Random(1), [100.0] * 50, []
    for second in range(2600):
        shared = draw.gauss(0, 0.6)
        for i in range(50):
            if i < 20 or second % 15 == i % 15:
                prices[i] *= math.exp(1e-4 * (draw.gauss(0, 1) + shared * (i < 8)))
        rows.append(list(prices))
    found = calibrate(wide_file(tmp_path / "q.csv", rows), "--window", 60)
    assert found["window"] == 360
    assert {round(trial["instruments"]) for trial in found["trials"]} == {50}


def test_one_group_in_each_of_six_windows_calls_for_no_longer_one(tmp_path):
    draw, rows = random.Random(1), [[100.0] * 30]
    for _ in range(1900):
        shared = draw.gauss(0, 1.5)
        rows.append([price + 0.01 * (draw.gauss(0, 1) + shared * (i < 6))
                     for i, price in enumerate(rows[-1])])
    found = calibrate(wide_file(tmp_path / "q.csv", rows))
    assert (found["window"], found["windows"]) == (300, 6)


def test_chance_is_measured_in_groups_that_are_too_small_to_be_listed(tmp_path):
    draw, rows = random.Random(1), [[100.0] * 400]
    for _ in range(700):
        size, shared = 0.01 * draw.lognormvariate(0, 0.55), draw.gauss(0, 1.3)
        rows.append([price + size * (draw.gauss(0, 1) + shared * (i < 40))
                     for i, price in enumerate(rows[-1])])
    path = wide_file(tmp_path / "q.csv", rows)
    plain, sized = (calibrate(path, "--window", 100, "--min-size", size)["trials"][0]
                    for size in (3, 8))
    assert sized["threshold"] == plain["threshold"]
    assert sized["chance_largest"] == plain["chance_largest"] > 2


def test_a_window_is_judged_alike_with_and_without_from(tmp_path):
    comove("gen", "--profile", "small", "--start", START, "--history", 0, "--seconds", 500,
           "--rate", 1000, "--out", tmp_path / "q.csv")
    flags = [tmp_path / "q.csv", "--emerging", "--window", 120, "--to", START + 481]
    whole = calibrate(*flags)
    assert whole["trials"] and calibrate(*flags, "--from", START + 481) == whole


def test_a_neutral_list_is_neutral_to_the_whole_market(tmp_path: Path) -> None:
    """Six of the list's eight names are a sector, and all sixty follow a market."""
    draw, rows = random.Random(1), [[100.0] * 60]
    for _ in range(400):
        market, sector = draw.gauss(0, 2), draw.gauss(0, 2)
        rows.append([price + 0.01 * (market + draw.gauss(0, 1) + sector * (i < 6))
                     for i, price in enumerate(rows[-1])])
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--window", 100) as cluster:
        symbols = ",".join(f"S{i}" for i in range(8))
        cluster.run("views", "create", "few", "--market-neutral", "--symbols", symbols)
        cluster.run("feed", wide_file(tmp_path / "q.csv", rows))
        found = json.loads(cluster.run("calibrate", "--json", "--view", "few").stdout)
    assert found["recommended"]["largest"] == 6
    assert found["recommended"]["threshold"] < 0.5, "the market alone gives 0.6"
