"""Six prices of two instruments, and ways to write them as files."""

import csv

import pytest

from support import comove, json_lines

PRICES = {
    "AAA": [100.0, 100.4, 100.1, 100.7, 100.5, 101.0],
    "BBB": [50.0, 50.18, 50.07, 50.33, 50.26, 50.47],
}
RIGHT = pytest.approx(0.999705, abs=5e-7)
START = 1_741_964_400  # 15:00 UTC on 14 March 2025.
SHORT = ["--window", 5, "--min-moves", 2]
DAILY = ["--step", 86_400]


def text(header, rows):
    return "".join(f"{row}\n" for row in [header, *rows] if row)


def long(header, row):
    """One file, from row(i, symbol, price)."""
    return {"q.csv": text(header, [row(i, s, PRICES[s][i]) for i in range(6) for s in PRICES])}


def wide(header, row, order=range(6)):
    """One file, from row(i, AAA's price, BBB's price)."""
    return {"q.csv": text(header, [row(i, PRICES["AAA"][i], PRICES["BBB"][i]) for i in order])}


def each(name, header, row, order=range(6)):
    """A file for each symbol, from row(i, symbol, price)."""
    return {name.format(s): text(header, [row(i, s, PRICES[s][i]) for i in order]) for s in PRICES}


def day(i):
    return f"2025-03-{10 + i}"


def save(folder, files):
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content)
    return folder / next(iter(files)) if len(files) == 1 else folder


def results(path, *flags):
    return json_lines(comove("replay", path, "--json", *flags).stdout)


def correlations(path, *flags):
    version = results(path, *SHORT, *flags)[-1]["version"]
    done = comove("export", "correlations", path, "--version", version, *SHORT, *flags)
    return {(a, b): float(value) for a, b, value in list(csv.reader(done.stdout.splitlines()))[1:]}


def split_row(i, symbol, price):
    before = symbol == "AAA" and i < 3
    ratio = 4 if (symbol, i) == ("AAA", 3) else 1
    return f"{symbol},{day(i)},{price * 4 if before else price},{ratio}"


def monthly_files(name):
    def row(i, symbol, price):
        return f"{(1_738_108_800 + 86_400 * i) * 1000},1,1,1,{price},7"

    return each(name.replace("#", "01"), "", row, range(3)) | each(
        name.replace("#", "02"), "", row, range(3, 6)
    )


BACKWARDS = range(5, -1, -1)
BARS = ["--header", "ts,open,high,low,close,volume"]
