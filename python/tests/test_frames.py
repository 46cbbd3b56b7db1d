"""DataFrames in and out."""

import csv
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import comove
from support import BINARY, LocalCluster, wait_for

ROOT = Path(__file__).parents[2]
ZONE = "America/New_York"
SETTINGS = {"step": 60, "window": 20, "min_moves": 5, "threshold": 0.9}
CROWD = ["600103", 'A,"B"', "NA", "É", "V", "W", "X", "Y"]


def closes(minutes=400):
    """Minute bars of 11 February 2022. A crowd moves as one in the middle third."""
    chance = np.random.default_rng(1)
    moves = chance.normal(0, 0.05, (minutes, len(CROWD) + 4))
    crowded = slice(minutes // 3, 2 * minutes // 3)
    moves[crowded, :len(CROWD)] += chance.normal(0, 1, (minutes, 1))[crowded]
    times = pd.date_range("2022-02-11 09:30", periods=minutes, freq="min", tz=ZONE)
    return pd.DataFrame(200 + moves.cumsum(axis=0), times, [*CROWD, *"PQRS"]).round(2)


def long_form(wide):
    return wide.rename_axis(index="ts", columns="symbol").stack().rename("price").reset_index()


def replay(frame):
    return comove.replay(frame, binary=BINARY, **SETTINGS)


def cluster_for_bars(folder):
    flags = [f"--{key.replace('_', '-')}={value}" for key, value in SETTINGS.items()]
    return LocalCluster(folder, "--searchers", 1, *flags)


def test_every_shape_of_frame_replays_alike():
    wide = closes()
    groups = replay(wide)
    noon = groups[groups.time == pd.Timestamp("2022-02-11 13:00", tz=ZONE)]
    assert [sorted(members) for members in noon.members] == [sorted(CROWD)]

    long = long_form(wide)
    quotes = long.assign(bid=long.price, ask=long.price, price=1)
    for frame in (
        wide.astype("float32"),
        long.sample(frac=1, random_state=1),
        long.set_index(["symbol", "ts"]),
        long.set_index("ts").rename_axis(index=None),
        quotes.assign(ts=quotes.ts.map(lambda time: time.value)),
        pd.concat([quotes, quotes.assign(bid=np.nan)]),
    ):
        assert replay(frame).digest.tolist() == groups.digest.tolist()
    none = replay(wide.iloc[:50])
    assert none.empty and none.columns.tolist() == groups.columns.tolist()[:len(none.columns)]


@pytest.mark.parametrize("change, cause", [
    (lambda frame: frame.assign(ts=frame.ts.dt.tz_localize(None)), "no zone"),
    (lambda frame: frame.assign(ts=1_644_589_800_000), "nanoseconds"),
    (lambda frame: frame.assign(ts="2022-02-11"), "datetimes"),
    (lambda frame: frame.assign(symbol=None), "no symbol"),
    (lambda frame: frame.rename(columns={"price": "last"}), "needs the columns"),
    (lambda frame: frame.set_index("ts")[[]].assign(Open=1, Close=2), "not symbols"),
    (lambda frame: frame.set_index("ts")[[]].assign(bid_px=1, ask_px=2), "not symbols"),
])
def test_an_unclear_frame_is_refused(change, cause):
    with pytest.raises((ValueError, TypeError), match=cause):
        replay(change(long_form(closes(3))))


def test_replay_passes_on_the_programs_errors():
    with pytest.raises(comove.Error, match="threshold"):
        comove.replay(closes(3), binary=BINARY, threshold=7)
    with pytest.raises(comove.Error, match="was not found"):
        comove.replay(closes(3), binary="/absent/comove")


def test_a_sent_frame_is_fetched_as_it_replays(tmp_path):
    wide = closes()
    with cluster_for_bars(tmp_path) as cluster:
        with comove.Feed(cluster.file, every_version=True) as feed:
            comove.send_frame(feed, wide)
        last = int(wide.index[-1].timestamp()) + 60
        wait_for(lambda: cluster.get(f"/v1/results/{last}")[0] == 200)
        os.kill(cluster.nodes("publisher")[0]["pid"], 9)
        groups = comove.fetch_groups(cluster.file, "2022-02-11", zone=ZONE)
        events = comove.fetch_events(cluster.file, "2022-02-11", zone=ZONE)
        hour = comove.fetch_groups(cluster.file, "2022-02-11 12:30", "2022-02-11 13:30", zone=ZONE)
        with pytest.raises(comove.Error, match="view"):
            comove.fetch_groups(cluster.file, "2022-02-11", view="absent")
    assert groups.groupby("version").digest.first().equals(
        replay(wide).groupby("version").digest.first()
    )
    assert [gap["cause"] for gap in groups.attrs["gaps"]] == ["no quotes", "not yet"]
    assert hour.time.dt.strftime("%H:%M").unique()[[0, -1]].tolist() == ["12:30", "13:29"]
    assert list(zip(events.kind, events.time.dt.hour)) == [("formed", 11), ("broke_up", 14)]


def test_a_secured_cluster_is_fetched_from_with_its_view_token(secured):
    with comove.Feed(secured.file) as feed:
        feed.send("A", 1)
        version = next(m.version for m in comove.subscribe(secured.file) if hasattr(m, "version"))
    assert comove.fetch_groups(secured.file, version, version + 1).attrs["gaps"] == []


@pytest.fixture
def arrow_python():
    """A Python with pyarrow, which Debian lacks, and so also with the newest pandas."""
    python = ROOT / ".deps" / "arrow" / "bin" / "python"
    if not python.exists():
        if shutil.which("micromamba") is None:
            pytest.skip("pyarrow comes from conda-forge, which needs micromamba")
        packages = ["python=3.11", "pyarrow", "pandas", "protobuf", "websockets"]
        create = ["micromamba", "create", "--yes", "--channel", "conda-forge"]
        subprocess.run([*create, "--prefix", python.parents[1], *packages], check=True)
    return python


def test_the_parquet_example_sends_each_row_once(tmp_path, arrow_python):
    quotes = long_form(closes(6000)).rename(columns={"price": "bid"})
    quotes.assign(ask=quotes.bid).to_csv(tmp_path / "quotes.csv", index=False)
    convert = (
        "import pandas, sys; frame = pandas.read_csv('quotes.csv', keep_default_na=False);"
        "frame['ts'] = pandas.to_datetime(frame.ts, utc=True).dt.as_unit('ms');"
        "frame[:int(sys.argv[1])].to_parquet('quotes.parquet')"
    )
    example = ROOT / "python" / "examples" / "parquet_feed.py"
    with cluster_for_bars(tmp_path / "cluster") as cluster:
        for rows in (777, len(quotes), len(quotes)):
            subprocess.run([arrow_python, "-c", convert, str(rows)], cwd=tmp_path, check=True)
            command = [arrow_python, example, cluster.file, "quotes.parquet"]
            subprocess.run(command, cwd=tmp_path, check=True, timeout=120)
        stored = csv.DictReader(cluster.run("export", "quotes").stdout.splitlines())
    assert [(int(row["ts"]), row["symbol"], float(row["bid"])) for row in stored] == [
        (ts.value, symbol, bid) for ts, symbol, bid in quotes.itertuples(index=False)
    ]
