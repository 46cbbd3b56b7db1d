"""DataFrames in and out."""

import csv
import os
import subprocess
import warnings
from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import comove
from comove.frame_text import write_frames
from comove.publishers import Publishers
from support import BINARY, LocalCluster, json_lines
from support.cluster import frozen
from support import comove as run
from support.nodes import NodeCluster

pytestmark = pytest.mark.filterwarnings("error::UserWarning")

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


def replay(frame, **flags):
    return comove.replay(frame, binary=BINARY, **SETTINGS, **flags)


def cluster_for_bars(folder):
    flags = [f"--{key.replace('_', '-')}={value}" for key, value in SETTINGS.items()]
    return LocalCluster(folder, "--searchers", 1, *flags)


def test_a_second_day_has_the_usual_correlation_of_the_first() -> None:
    first = closes()
    groups = replay(pd.concat([first, first.shift(3, freq="D")]))
    crowd = groups[groups["size"] == len(CROWD)]
    is_second = crowd.time > first.index[-1]
    assert crowd[~is_second].usual_correlation.isna().all()
    moves = first[CROWD].pct_change().corr().to_numpy()
    usual = moves[np.triu_indices(len(CROWD), 1)].mean()
    assert is_second.any() and np.allclose(crowd[is_second].usual_correlation, usual, atol=0.001)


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
        long.rename(columns={"price": "close", "symbol": "Ticker", "ts": "Datetime"}),
        long.assign(symbol=long.symbol.str.encode("utf-8")),
        long.astype({"symbol": "category", "price": "Float64"}).assign(tags=[[1, 2]] * len(long)),
        wide.rename_axis(index="Zeit"),
        long.rename(columns={"price": "last"}),
        long.assign(ts=long.ts.map(lambda time: time.value // 10**6)),
        long.assign(ts=long.ts.map(lambda time: time.isoformat())),
        pd.concat({"Close": wide, "Volume": wide * 0 + 7}, axis=1),
    ):
        assert replay(frame).digest.tolist() == groups.digest.tolist()
    none = replay(wide.iloc[:50])
    assert none.empty and none.columns.tolist() == groups.columns.tolist()[:len(none.columns)]


def test_a_date_and_a_time_of_day_are_one_time_as_kdb_gives_them():
    long = long_form(closes())
    utc = long.ts.dt.tz_convert(None) + pd.Timedelta(7, "ns")
    expected = replay(long.assign(ts=utc.dt.tz_localize("UTC"))).digest.tolist()
    kdb = pd.DataFrame({"date": utc.dt.normalize(), "time": utc - utc.dt.normalize(),
                        "sym": long.symbol.str.encode("utf-8"), "price": long.price})
    for frame, flags in (
        (kdb, {}),
        (kdb.set_index("date"), {}),
        (kdb.set_index(["date", "sym", "time"]), {}),
        (kdb.set_index("time").rename_axis(index=None), {}),
        (kdb.assign(time=utc.dt.time), {}),
        (kdb.drop(columns="date"), {"date": "2022-02-11"}),
    ):
        groups = comove.replay(frame, zone="UTC", binary=BINARY, **SETTINGS, **flags)
        assert expected and groups.digest.tolist() == expected
    with pytest.warns(UserWarning, match="1 row with no time"):
        replay(kdb.assign(time=kdb.time.mask(kdb.index == 5)))
    with pytest.raises(comove.FrameError, match="is not a time"):
        replay(kdb.assign(time=-kdb.time))


@pytest.mark.parametrize("name", ["date", "Trade Date", "Datum", None])
def test_an_index_of_dates_goes_with_a_column_of_times(name):
    long = long_form(closes())
    utc = long.ts.dt.tz_convert(None)
    expected = replay(long).digest.tolist()
    dated = long.drop(columns="ts").set_index(utc.dt.normalize().rename(name))
    for heading, times in (
        ("time", utc.dt.strftime("%H:%M:%S")),
        ("TIME_M", utc.dt.strftime("%H:%M:%S.%f")),
        ("Time", (utc - utc.dt.normalize()).dt.total_seconds()),
        ("timestamp", utc),
    ):
        frame = dated.assign(**{heading: times.to_numpy()})
        unit = "s" if heading == "Time" else None
        groups = comove.replay(frame, zone="UTC", time_unit=unit, binary=BINARY, **SETTINGS)
        assert expected and groups.digest.tolist() == expected


@pytest.mark.parametrize("heading", ["second", "tm", "dt"])
def test_an_index_of_dates_is_not_the_time_of_ticks_that_have_their_own(heading):
    long = long_form(closes())
    utc = long.ts.dt.tz_convert(None)
    frame = long.drop(columns="ts").assign(**{heading: utc.dt.time})
    frame = frame.set_index(utc.dt.normalize().rename("date"))
    with pytest.raises(comove.FrameError, match=f'--time-column "{heading}"'):
        replay(frame)
    groups = comove.replay(frame, time_column=heading, zone="UTC", binary=BINARY, **SETTINGS)
    assert groups.digest.tolist() == replay(long).digest.tolist() != []


def test_a_day_of_ticks_whose_times_are_bare_numbers_is_refused():
    frame = pd.DataFrame({"hms": [93000, 93001, 93002], "sym": "A", "price": [7, 8, 7]},
                         pd.DatetimeIndex(["2025-03-10"] * 3, name="date"))
    with pytest.raises(comove.FrameError, match="holds only a date"):
        replay(frame)


@pytest.mark.parametrize("name", ["date", "Datum", None])
@pytest.mark.parametrize("holds_days", [False, True])
def test_what_the_index_is_does_not_depend_on_the_first_piece(tmp_path, name, holds_days):
    def read(pieces):
        heading = write_frames(pieces, tmp_path / "q.csv")
        flags = ["--time-column", heading] if heading else []
        return run("read", tmp_path / "q.csv", "--step", 1, *flags).stdout

    times = pd.date_range("2025-03-10", periods=9, freq="s")
    frame = pd.DataFrame({"timestamp": times + pd.Timedelta("2s"), "sym": "A", "price": 7},
                         (times.normalize() if holds_days else times).rename(name))
    whole = read([frame])
    assert f"\n{times[2 * holds_days].value},A" in whole[:50]
    for cuts in ([frame[:0], frame], [frame[:1], frame[1:]], [frame[1:], frame[:0], frame[:1]]):
        assert read(iter(cuts)) == whole


@pytest.mark.parametrize("kind", ["float64", "float32", "object", "category"])
def test_a_number_is_the_same_symbol_in_a_piece_that_holds_it_as_a_float(kind):
    long = long_form(closes().set_axis(range(7200, 7212), axis="columns"))
    floats = long.assign(symbol=long.symbol.astype("float64").astype(kind))
    assert replay(floats).members.tolist() == replay(long).members.tolist() != []


def test_an_index_of_dates_outranks_the_time_at_which_a_row_was_loaded():
    long = long_form(closes().set_axis(pd.date_range("2020-01-01", periods=400)))
    daily = long.set_index("ts").rename_axis(index="date")
    flags = SETTINGS | {"step": 86400, "binary": BINARY}
    expected = comove.replay(daily, **flags).digest.tolist()
    loaded = daily.index + pd.Timedelta(hours=50)
    for times in (loaded, loaded.astype(str), loaded.asi8 // 10**6):
        groups = comove.replay(daily.assign(timestamp=times), **flags)
        assert groups.digest.tolist() == expected != []


def test_tickers_may_be_spelled_like_fields():
    wide = closes().rename(columns={"V": "LOW", "W": "OPEN"})
    assert {"LOW", "OPEN"} <= set(replay(wide).members.iloc[0])


def hourly_bars():
    wide = closes(90).iloc[:, :3]
    return wide.set_axis(pd.date_range("2022-02-11 09:30", periods=90, freq="60min", tz=ZONE))


def test_hourly_bars_count_once_they_have_closed_as_in_a_file(tmp_path):
    wide = hourly_bars()
    wide.to_csv(tmp_path / "bars.csv")
    flags = ["--json", "--step", 3600, "--window", 20, "--min-moves", 5]
    from_file = json_lines(run("replay", tmp_path / "bars.csv", *flags).stdout)
    with pytest.warns(UserWarning, match="count when they end"):
        groups = comove.replay(wide, step=3600, window=20, min_moves=5)
    assert len(groups) and list(zip(groups.version, groups.digest)) == [
        (result["version"], result["digest"]) for result in from_file if result["groups"]
    ]
    with LocalCluster(tmp_path / "cluster", "--searchers", 1, "--step", 3600) as cluster:
        with comove.Feed(cluster.file, history=True) as feed, pytest.warns(UserWarning):
            comove.send_frame(feed, wide.iloc[:0])
            comove.send_frame(feed, wide)
        first = next(csv.DictReader(cluster.run("export", "quotes").stdout.splitlines()))
    assert int(first["ts"]) == pd.Timestamp("2022-02-11 10:30", tz=ZONE).value - 1


@pytest.mark.parametrize("form", ["zoned", "utc", "wide"])
def test_daily_bars_of_several_zones_count_on_their_own_dates(form):
    dates = pd.bdate_range("2022-02-07", periods=40)
    prices = 100 + np.random.default_rng(2).normal(0, 1, 40).cumsum()
    zones = {"NY": ZONE, "DE": "Europe/Berlin", "JP": "Asia/Tokyo"}
    frame = pd.concat(
        pd.DataFrame({"ts": dates.tz_localize(zone), "symbol": symbol, "price": prices})
        for symbol, zone in zones.items()
    )
    if form != "zoned":
        frame = frame.assign(ts=pd.to_datetime(frame.ts, utc=True))
    if form == "wide":
        frame = frame.pivot(index="ts", columns="symbol", values="price")
    flags = {"step": 86_400, "window": 20, "min_moves": 5}
    if form != "zoned":
        with pytest.raises(comove.Error, match="--next-day-from"):
            comove.replay(frame, **flags)
        flags["next_day_from"] = 15
    last = comove.replay(frame, **flags).iloc[-1]
    assert (sorted(last.members), last.time.date()) == (
        sorted(zones), (dates[-1] + pd.Timedelta(days=1)).date()
    )
    assert last.mean_correlation == pytest.approx(1)


@pytest.mark.parametrize("change, cause", [
    (lambda frame: frame.assign(symbol=None), "with no symbol"),
    (lambda frame: frame.rename(columns={"price": "kurs"}), "is the keyword bid_column="),
    (lambda frame: frame.set_index("ts")[[]].assign(Open=1, Close=2), "found no symbol"),
    (lambda frame: frame.set_index("ts")[[]].assign(bid_px=1, ask_px=2), "found no symbol"),
    (lambda frame: frame.assign(symbol="A").rename(columns={"price": "close"}), "different bars"),
])
def test_an_unclear_frame_is_refused(change, cause):
    with pytest.raises(ValueError, match=cause):
        replay(change(long_form(closes(3))))


def test_what_the_program_remarks_on_is_a_warning():
    with pytest.warns(UserWarning, match="use a step of 60 s"):
        assert comove.replay(closes(30)).empty
    with pytest.warns(UserWarning, match="no zone"):
        replay(closes(30).tz_localize(None))


def test_a_sent_frame_keeps_every_digit_and_passes_over_rows_with_no_time(tmp_path):
    times = pd.to_datetime([1_644_589_800_000_000_007, None, 1_644_589_801_020_000_000], utc=True)
    frame = pd.DataFrame({
        "ts": times.tz_convert("America/St_Johns"),
        "symbol": [b"A\0\0", b"B", "É"],
        "price": [Decimal("123456789.123456789"), 1, 1e-05],
    })
    with LocalCluster(tmp_path, "--searchers", 1) as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            with pytest.warns(UserWarning, match="1 row with no time"):
                comove.send_frame(feed, frame, cursor=3)
        stored = csv.DictReader(cluster.run("export", "quotes").stdout.splitlines())
    assert [(int(row["ts"]), row["symbol"], row["bid"]) for row in stored] == [
        (times[0].value, "A", "123456789.123456789"), (times[2].value, "É", "0.00001")
    ]


def test_a_setting_can_be_turned_off():
    wide = closes(90).iloc[:, :8].set_axis(pd.bdate_range("2022-02-07", periods=90))
    digests = [
        comove.replay(wide, step=86_400, window=20, min_moves=5, **off).digest.iloc[0]
        for off in ({}, {"trading_time": True}, {"trading_time": False})
    ]
    assert digests[0] == digests[1] != digests[2]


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
        assert cluster.get(f"/v1/results/{last}")[0] == 200
        os.kill(cluster.nodes("publisher")[0]["pid"], 9)
        groups = comove.fetch_groups(cluster.file, "2022-02-11", zone=ZONE)
        events = comove.fetch_events(cluster.file, "2022-02-11", zone=ZONE)
        own = [comove.fetch_events(cluster.file, "2022-02-11", zone=ZONE, symbol=symbol)
               for symbol in (CROWD[1], "P")]
        assert own[0].equals(events) and own[1].empty
        together = groups.version[groups.members.map(set(CROWD[:4]).issubset)]
        spells = comove.fetch_spells(cluster.file, CROWD[:4])
        assert (spells.last_version - spells.version + 60).sum() == 60 * len(together) > 0
        assert spells.version.min() == together.min()
        hour = comove.fetch_groups(cluster.file, "2022-02-11 12:30", "2022-02-11 13:30", zone=ZONE)
        with pytest.warns(UserWarning, match="not yet"):
            assert comove.fetch_groups(cluster.file, "2022-02-12", zone=ZONE).empty
        with pytest.raises(comove.Error, match="view"):
            comove.fetch_groups(cluster.file, "2022-02-11", view="absent")
    assert groups.groupby("version").digest.first().equals(
        replay(wide).groupby("version").digest.first()
    )
    assert [gap["cause"] for gap in groups.attrs["gaps"]] == ["no quotes", "not yet"]
    assert hour.time.dt.strftime("%H:%M").unique()[[0, -1]].tolist() == ["12:30", "13:29"]
    # The crowd lasts from 11:43 to 13:56. Each event needs 15 results in a row.
    times = events.time.dt.strftime("%H:%M")
    assert list(zip(events.kind, times)) == [("formed", "12:03"), ("broke_up", "14:24")]


def test_a_frame_marks_the_groups_that_rest_on_one_step():
    groups = replay(closes())
    first = groups[groups["size"] == len(CROWD)].iloc[0]
    assert first.rests_on == first.version and groups.rests_on.isna().mean() > 0.8
    assert replay(closes().iloc[:5]).rests_on.dtype == "Int64"


def test_a_frame_is_read_by_the_clusters_settings(tmp_path):
    times = pd.date_range("2025-03-10 14:30Z", periods=50, freq="min")
    split = pd.DataFrame({"ts": times, "symbol": "A", "close": [100] * 40 + [20] * 10})
    wide = pd.DataFrame({"ts": times, "symbol": "B", "bid": 1.0, "ask": 1.2})
    with NodeCluster(tmp_path, "step = 60\nmax_gap = 100\nmax_spread = 0.5") as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            with pytest.raises(comove.FrameError, match="--jumps"):
                comove.send_frame(feed, split.drop(range(10, 40)))
            comove.send_frame(feed, wide)
    assert feed.totals().acked == 50


@pytest.mark.parametrize("cut", [0, 20, 30])
def test_a_frames_split_goes_into_the_log_and_its_prices_stay(tmp_path, cut):
    days = pd.date_range("2025-03-10", periods=40)
    frame = pd.DataFrame({"date": days, "symbol": "A", "close": [100] * 30 + [25] * 10})
    (table := tmp_path / "splits.csv").write_text(f"symbol,date,ratio\nA,{days[30].date()},4:1\n")
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            for part in frame[:cut], frame[cut:]:
                comove.send_frame(feed, part, splits=table, binary=BINARY)
        rows = list(csv.DictReader(cluster.run("export", "quotes").stdout.splitlines()))
    assert [(int(row["ts"]), row["split"]) for row in rows if row["split"]] == [
        (days[30].value, "4:1")]
    assert [float(row["bid"]) for row in rows if not row["split"]] == frame.close.tolist()


def test_frames_keep_to_their_lines_kind_of_price(tmp_path: Path) -> None:
    days = pd.date_range("2025-03-10", periods=4)
    adjusted = pd.DataFrame({"date": days, "symbol": "A", "adj_close": [66, 67, 68, 69]})
    traded = pd.DataFrame({"date": days[2:], "symbol": "A", "close": [102, 103]})
    traded.to_csv(file := tmp_path / "traded.csv", index=False)
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        for day in 0, 1:
            with comove.Feed(cluster.file, history=True) as feed:
                assert feed.stored_cursor() == b""
                if day == 0:
                    comove.send_frame(feed, adjusted[:2], binary=BINARY)
                with pytest.raises(comove.FrameError, match="the line has adjusted prices"):
                    comove.send_frame(feed, traded, prices="traded", binary=BINARY)
        done = cluster.run("feed", file, "--prices", "traded", check=False)
        assert done.returncode == 1 and "the line has adjusted prices" in done.stderr
        with comove.Feed(cluster.file, history=True) as feed:
            comove.send_frame(feed, adjusted[2:], binary=BINARY)
        rows = csv.DictReader(cluster.run("export", "quotes").stdout.splitlines())
        assert [float(row["bid"]) for row in rows] == adjusted.adj_close.tolist()


def test_a_kind_of_price_never_displaces_a_callers_cursor(tmp_path: Path) -> None:
    frame = pd.DataFrame({"date": pd.date_range("2025-03-10", periods=2), "symbol": "A",
                          "adj_close": [66, 67]})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        for day in 0, 1:
            with comove.Feed(cluster.file, history=True) as feed:
                if day == 0:
                    feed.send_many([], [], cursor="own")
                comove.send_frame(feed, frame[day:day + 1], binary=BINARY)
        with comove.Feed(cluster.file, history=True) as feed:
            assert feed.stored_cursor() == b"own"


def test_a_stated_split_is_logged_though_its_frame_has_no_earlier_price(tmp_path):
    frame = pd.DataFrame({"date": pd.date_range("2025-03-10", periods=3), "symbol": "A",
                          "close": [150, 151, 76], "split_ratio": [1, 2, 2]})
    with LocalCluster(tmp_path / "data", "--searchers", 1, "--step", 86400) as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            for day in range(3):  # The second price is adjusted.
                comove.send_frame(feed, frame[day:day + 1], binary=BINARY)
        splits = [row for row in cluster.run("export", "quotes").stdout.split() if ":" in row]
    assert splits == [f"{frame.date[2].value},A,0,0,,2:1"]


@pytest.mark.parametrize("kind", [list, set, pd.Index, pd.Series, np.array, iter])
def test_replay_looks_at_just_the_symbols_that_are_given(kind):
    chosen = ["BRK B", *CROWD[:4]]
    groups = replay(closes().rename(columns={"V": "BRK B"}), symbols=kind(chosen))
    assert sorted(groups.members[groups["size"].idxmax()]) == sorted(chosen)


def test_replay_says_if_symbols_are_lacking():
    with pytest.raises(comove.FrameError, match="has 0"):
        replay(closes(), symbols=[])
    with pytest.warns(UserWarning, match="no price in the frame: NONE"):
        replay(closes(), symbols=[*CROWD, "NONE"])


def test_a_quote_that_the_cluster_refuses_is_no_frame_error(tmp_path):
    frame = pd.DataFrame({"ts": [1_700_000_000, 4_000_000_000], "symbol": "A", "price": 1})
    with cluster_for_bars(tmp_path) as cluster:
        with pytest.raises(comove.Error, match="refused 1 quotes") as raised:
            comove.feed_frames(cluster.file, [frame])
    assert not isinstance(raised.value, comove.FrameError)


def test_send_frame_raises_for_its_own_refused_quotes(tmp_path: Path) -> None:
    frame = pd.DataFrame({"ts": [1_700_000_000, 4_000_000_000], "symbol": "A", "price": 1})
    with cluster_for_bars(tmp_path) as cluster, comove.Feed(cluster.file) as feed:
        with pytest.raises(comove.Error, match="refused 1 quotes") as raised:
            comove.send_frame(feed, frame, binary=BINARY)
        assert not isinstance(raised.value, comove.FrameError)
        feed.send_billionths(["A"], [10**9], [10**9], [4 * 10**18], None)
        comove.send_frame(feed, frame[:1].assign(symbol="B"), binary=BINARY)
        assert feed.flush() == comove.Totals(4, 2, 2)


def test_send_frame_does_not_wait_for_its_history_to_be_stored(tmp_path):
    frame = pd.DataFrame({"ts": [1_700_000_000], "symbol": "A", "price": 1})
    with cluster_for_bars(tmp_path) as cluster, comove.Feed(cluster.file) as feed:
        comove.send_frame(feed, frame, binary=BINARY)
        feed.flush()
        with frozen(cluster.nodes("gateway")):
            comove.send_frame(feed, frame.assign(symbol="B"), binary=BINARY)
            assert feed.totals() == comove.Totals(2, 1, 0)


def test_nor_for_history_that_ends_in_the_future_beside_another_feed(tmp_path: Path) -> None:
    frame = pd.DataFrame({"ts": [1_700_000_000, 4_000_000_000], "symbol": "A", "price": 1})
    with (cluster_for_bars(tmp_path) as cluster,
          comove.Feed(cluster.file, "a", history=True) as feed,
          comove.Feed(cluster.file, "b", history=True)):
        feed.flush()
        with frozen(cluster.nodes("gateway")), pytest.warns(match="yet to come"):
            comove.send_frame(feed, frame, binary=BINARY)
            assert feed.totals() == comove.Totals(2, 0, 0)
    assert feed.totals() == comove.Totals(2, 1, 1)


def test_a_unix_second_may_be_a_float(tmp_path):
    wide = closes()
    start, end = wide.index[150].timestamp(), wide.index[200].timestamp()
    with cluster_for_bars(tmp_path) as cluster:
        comove.feed_frames(cluster.file, [wide])
        groups = comove.fetch_groups(cluster.file, start - 0.5, end)
    assert sorted(set(groups.version)) == list(range(int(start), int(end), 60))


@pytest.mark.parametrize("cause, reached", [("no graph", {}), ("not yet", {"computing": True})])
def test_a_fetch_warns_of_versions_that_had_quotes(monkeypatch, cause, reached):
    answers = {
        "cluster": {"step": 1, "views": [{"name": "a"}]},
        "results": {"results": [], "gaps": [{"from": 105, "to": 109, "cause": cause}]},
        "range": {"last": 104, "live": False} | reached,
    }
    monkeypatch.setattr(Publishers, "get", lambda _, path, query: answers[path])
    with pytest.warns(UserWarning, match=cause):
        comove.fetch_groups(comove.Cluster(publishers=(comove.Address("127.0.0.1", 1),)), 100, 110)


def test_fetched_groups_name_the_lines_whose_quotes_came_late(tmp_path):
    wide = closes().iloc[:200]
    with cluster_for_bars(tmp_path) as cluster:
        with comove.Feed(cluster.file, "bars", every_version=True) as feed:
            comove.send_frame(feed, wide.iloc[:190])
        with comove.Feed(cluster.file, "bars", every_version=True) as feed:
            comove.send_frame(feed, wide.iloc[180:181, :1])
            comove.send_frame(feed, wide.iloc[190:])
        groups = comove.fetch_groups(cluster.file, "2022-02-11", zone=ZONE)
    assert (groups.late_quotes.iloc[0], groups.late_quotes.iloc[-1]) == (None, {"bars": 1})
    assert groups.missing_lines.iloc[-1] == []


def test_a_secured_cluster_is_fetched_from_with_its_view_token(secured):
    with comove.Feed(secured.file) as feed:
        feed.send("A", 1)
        version = next(m.version for m in comove.subscribe(secured.file) if hasattr(m, "version"))
    assert comove.fetch_groups(secured.file, version, version + 1).attrs["gaps"] == []


def test_a_frame_of_groups_is_saved_as_parquet(tmp_path, arrow_python):
    long_form(closes()).to_csv(tmp_path / "quotes.csv", index=False)
    save = (
        "import comove, pandas; quotes = pandas.read_csv('quotes.csv', keep_default_na=False);"
        f"groups = comove.replay(quotes, binary={str(BINARY)!r}, **{SETTINGS});"
        "groups.to_parquet('groups.parquet');"
        "print(*pandas.read_parquet('groups.parquet').digest)"
    )
    saved = subprocess.check_output([arrow_python, "-c", save], cwd=tmp_path, text=True)
    assert saved.split() == replay(closes()).digest.tolist() != []


def send_in_pieces(cluster: LocalCluster, quotes: pd.DataFrame) -> None:
    pieces = (quotes[first:first + 5000] for first in range(0, len(quotes), 5000))
    comove.feed_frames(cluster.file, pieces, binary=BINARY)


def test_the_pieces_of_a_new_table_are_sent_in_time_order(tmp_path: Path) -> None:
    quotes = long_form(closes(1000))
    old, new = quotes[:1200], quotes[1200:].sort_values("symbol", kind="stable")
    with cluster_for_bars(tmp_path / "cluster") as cluster:
        for table in (old, new):
            send_in_pieces(cluster, table)
        stored = list(csv.DictReader(cluster.run("export", "quotes").stdout.splitlines()))
    assert [int(row["ts"]) for row in stored] == [ts.value for ts in quotes.ts]
    assert {int(row["version"]) - int(row["ts"]) // 10**9 for row in stored} == {60}


def test_each_row_of_a_table_in_pieces_is_sent_once(tmp_path: Path) -> None:
    quotes = long_form(closes(1000)).rename(columns={"price": "bid"})
    with cluster_for_bars(tmp_path / "cluster") as cluster, warnings.catch_warnings():
        warnings.simplefilter("ignore")  # The first table ends within a bar, so the next is late.
        for rows in (777, len(quotes), len(quotes)):
            send_in_pieces(cluster, quotes.assign(ask=quotes.bid)[:rows])
        stored = csv.DictReader(cluster.run("export", "quotes").stdout.splitlines())
    assert [(int(row["ts"]), row["symbol"], float(row["bid"])) for row in stored] == [
        (ts.value, symbol, bid) for ts, symbol, bid in quotes.itertuples(index=False)
    ]
