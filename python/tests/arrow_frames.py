"""Frames whose columns are Arrow's. test_current_pandas.py runs this where there is pyarrow."""

import datetime
import io
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest

import comove
from comove.frame_text import write_frames
from comove.values import to_prices

DAYS = pd.bdate_range("2025-01-06", periods=3)
MINUTES = pd.date_range("2025-01-06 09:30", periods=3, freq="min")
CLOCKS = pd.to_timedelta(["09:30:00", "09:30:00.25", None])
PRICES = {"AAA": [412.1, None, 412.3], "NA": [7.125, 7.25, 7.0]}
LONG = {"symbol": ["NA", "7203", None], "price": [412.1, None, 7.0], "size": [1, 2, 3]}

FRAMES = {
    "days": pd.DataFrame(PRICES, DAYS),
    "named days": pd.DataFrame(PRICES, DAYS.rename("Date")),
    "zoned days": pd.DataFrame(PRICES, DAYS.tz_localize("Asia/Tokyo").rename("Date")),
    "minutes": pd.DataFrame(PRICES, MINUTES.tz_localize("America/New_York")),
    "milliseconds": pd.DataFrame(PRICES, MINUTES.as_unit("ms")),
    "narrow floats": pd.DataFrame(PRICES, MINUTES, dtype="float32"),
    "a missing time": pd.DataFrame({"ts": [*MINUTES[:2], None], **LONG}),
    "days and clocks": pd.DataFrame({"time": CLOCKS, **LONG}, DAYS),
    "days and times": pd.DataFrame({"time": MINUTES, **LONG}, DAYS[[0, 0, 0]]),
    "days and zoned times": pd.DataFrame({"time": MINUTES.tz_localize("UTC"), **LONG}, DAYS),
    "days and text": pd.DataFrame({"time": MINUTES.astype(str), **LONG}, DAYS[[0, 0, 0]]),
    "days and epochs": pd.DataFrame({"time": MINUTES.as_unit("s").asi8, **LONG}, DAYS[[0, 0, 0]]),
    "an index of clocks": pd.DataFrame({"date": DAYS, **LONG}, CLOCKS),
    "dates": pd.DataFrame({"date": DAYS.date, "time": MINUTES.time, **LONG}),
    "two levels": pd.DataFrame({"ts": MINUTES, **LONG}).set_index(["ts", "symbol"]),
    "categories": pd.DataFrame({"ts": MINUTES, **LONG}).astype({"symbol": "category"}),
    "categories of days": pd.DataFrame({"date": pd.Categorical(DAYS), **LONG}),
    "bytes": pd.DataFrame({"ts": MINUTES, **LONG, "symbol": [b"A", b"B,C", None]}),
    "decimals": pd.DataFrame({"ts": MINUTES, **LONG, "price": [Decimal("1.25"), None, None]}),
    "lists": pd.DataFrame({"ts": MINUTES, **LONG, "flags": [[], [], []]}),
}


def through_parquet(frame, **options):
    return pd.read_parquet(io.BytesIO(frame.to_parquet()), **options)


def written(frame, folder):
    heading = write_frames([frame], folder / "frame.csv")
    return heading, (folder / "frame.csv").read_text().lstrip()


@pytest.mark.parametrize("backend", ["pyarrow", "numpy_nullable"])
@pytest.mark.parametrize("name", FRAMES)
def test_a_frame_is_written_alike_whatever_holds_its_columns(name, backend, tmp_path):
    frame = FRAMES[name]
    other = through_parquet(frame, dtype_backend=backend)
    assert written(other, tmp_path) == written(through_parquet(frame), tmp_path)


def test_an_index_of_arrow_dates_is_the_time(tmp_path):
    frame = FRAMES["named days"]
    dates = pd.Index(DAYS.date, pd.ArrowDtype(pa.date32()), name="Date")
    assert written(frame.set_axis(dates), tmp_path) == written(frame, tmp_path)


def test_an_index_of_days_stays_the_date_if_only_some_times_have_a_fraction(tmp_path):
    times = ["2025-01-06T09:30:00", "2025-01-06T09:30:01.500000", "2025-01-06T09:30:03"]
    assert written(pd.DataFrame({"time": times, **LONG}, DAYS[[0, 0, 0]]), tmp_path)[0] is None


@pytest.mark.parametrize("options", [{}, {"dtype_backend": "pyarrow"}])
def test_a_time_beyond_the_range_of_nanoseconds_does_not_wrap_around(options, tmp_path):
    frame = pd.DataFrame({"ts": [datetime.datetime(2609, 7, 28, 9, 30)], "AAA": [1.5]})
    assert "2609-07-28T09:30:00.0" in written(through_parquet(frame, **options), tmp_path)[1]


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64(), pa.string(), pa.decimal128(9, 2)])
def test_an_arrow_column_of_prices_is_taken_as_it_reads(kind):
    assert to_prices(pd.Series(pa.array(["412.1"]).cast(kind), dtype=pd.ArrowDtype(kind))) == [
        412_100_000_000
    ]
    assert to_prices(pa.array(["412.1"]).cast(kind)) == [412_100_000_000]


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_wide_table_from_parquet_is_replayed():
    days = pd.bdate_range("2025-01-06", periods=80, name="Date")
    prices = pd.DataFrame({name: [100 + n * n % 7 for n in range(80)] for name in "ABCD"}, days)
    groups = comove.replay(through_parquet(prices, dtype_backend="pyarrow"), step=86400, window=30)
    assert groups.members.iloc[-1] == [*"ABCD"]
