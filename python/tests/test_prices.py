"""One price is stored alike, however it is given."""

import array
import decimal
import random

import numpy as np
import pandas as pd
import pytest

import comove
from support import LocalCluster
from support import comove as run

START_NS = 1_700_000_000 * 10**9


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as running:
        yield running


def bids(done):
    return [row.split(",")[2] for row in done.stdout.splitlines()[1:]]


def test_the_callers_decimal_context_changes_no_price(cluster):
    prices = ["104250.25", decimal.Decimal("712345.67"), 151_234_567, 1234567.89, "1.0000000019"]
    strict = decimal.Context(prec=3, rounding=decimal.ROUND_UP, Emax=5, traps=[decimal.Inexact])
    with decimal.localcontext(strict), comove.Feed(cluster.file) as feed:
        for price in prices:
            feed.send("A", price)
        feed.send_many(["A"] * len(prices), prices)
        for bad in ("nan", "1e999999", "a", float("inf")):
            with pytest.raises(ValueError, match="not a price"):
                feed.send("A", bad)
    expected = ["104250.25", "712345.67", "151234567", "1234567.89", "1.000000001"]
    assert bids(cluster.run("export", "quotes")) == 2 * expected


def test_a_float_is_cut_as_its_text_in_a_file_is(cluster, tmp_path):
    chance = random.Random(1)
    prices = [round(10 ** chance.uniform(-3, 8), chance.randrange(3, 18)) for _ in range(5000)]
    rows = "".join(f"{START_NS + i},A,{price},{price}\n" for i, price in enumerate(prices))
    (tmp_path / "quotes.csv").write_text("ts,symbol,bid,ask\n" + rows)
    with comove.Feed(cluster.file) as feed:
        feed.send_many(["A"] * len(prices), prices)
    assert bids(cluster.run("export", "quotes")) == bids(run("read", tmp_path / "quotes.csv"))


def test_a_narrow_float_stands_for_its_own_shortest_form(cluster):
    narrow = np.array([412.1], "float32")
    columns = [narrow, list(narrow), array.array("f", [412.1]), pd.Series(narrow),
               pd.Series(narrow, dtype="Float32")]
    with comove.Feed(cluster.file) as feed:
        for column in columns:
            feed.send_many(["A"], column, column)
    assert bids(cluster.run("export", "quotes")) == ["412.1"] * len(columns)


def test_a_masked_price_is_no_price(cluster):
    with comove.Feed(cluster.file) as feed, pytest.raises(ValueError, match="not a price"):
        feed.send_many(["A", "B"], np.ma.array([1, 999], "float32", mask=[False, True]))
