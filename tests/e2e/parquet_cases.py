"""Parquet against pyarrow, both ways. test_parquet.py runs these in a Python that has it."""

import datetime
import json
import os
import subprocess
import zipfile
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import BINARY, LocalCluster, comove, json_lines, wait_for

START = 1_773_153_000_000_000_000


def read(path, *flags):
    return comove("read", path, *flags).stdout


def ticks(rows=1000, symbols=("XOM", "BRK/B", 'A, "B"', "É")):
    random = np.random.default_rng(1)
    bid = np.round(100 + random.normal(0, 0.01, rows).cumsum(), 4)
    return pd.DataFrame({
        "time": pd.to_datetime(START + np.arange(rows) * 12_345_679, utc=True),
        "symbol": random.choice(symbols, rows), "bid": bid, "ask": np.round(bid + 0.01, 4),
        "size": random.integers(1, 100, rows)})


def bars():
    days = pd.bdate_range("2026-02-02", periods=60, name="Date")
    moves = np.random.default_rng(2).normal(0, 0.01, (60, 3))
    frame = pd.DataFrame(np.round(50 * np.exp(moves.cumsum(0)), 2), days, ["XOM", "CVX", "COP"])
    frame.iloc[5, 1] = np.nan
    return frame


def with_fields(frame):
    return pd.concat({"Close": frame, "Volume": frame * 0 + 7}, axis=1, names=["Price", "Ticker"])


FRAMES = {
    "ticks": ticks,
    "more than a batch": lambda: ticks(150_000),
    "in a zone": lambda: ticks().assign(time=lambda f: f.time.dt.tz_convert("America/New_York")),
    "with no zone": lambda: ticks().assign(time=lambda f: f.time.dt.tz_localize(None)),
    "in milliseconds": lambda: ticks().assign(time=lambda f: f.time.dt.as_unit("ms")),
    "as numbers": lambda: ticks().assign(time=lambda f: f.time.astype("int64")),
    "categories": lambda: ticks().astype({"symbol": "category"}),
    "short floats": lambda: ticks().astype({"bid": "float32", "ask": "float32"}),
    "indexed": lambda: ticks().set_index(["time", "symbol"]),
    "filtered": lambda: ticks().query("size > 50"),
    "newest first": lambda: ticks()[::-1],
    "wide": bars,
    "wide with no name": lambda: bars().rename_axis(None),
    "midnights in a zone": lambda: bars().tz_localize("Asia/Tokyo"),
    "two levels": lambda: with_fields(bars()),
    "two levels with apostrophes": lambda: with_fields(
        bars().set_axis(["O'R", "L'O \"A\", B", "C\\D"], axis=1)),
    "two levels with numbers": lambda: with_fields(bars().set_axis([7203, 6758, 9984], axis=1)),
}


@pytest.mark.parametrize("name", FRAMES)
def test_a_frame_is_read_as_its_csv_is(name, tmp_path):
    frame = FRAMES[name]()
    frame.to_parquet(tmp_path / "quotes.parquet")
    frame.to_csv(tmp_path / "quotes.csv", index=not isinstance(frame.index, pd.RangeIndex))
    step = ["--step", 86400 if len(frame) == 60 else 1]
    wanted = read(tmp_path / "quotes.csv", *step)
    assert wanted.count("\n") > 100
    assert read(tmp_path / "quotes.parquet", *step) == wanted


@pytest.mark.parametrize("options", [
    *({"compression": each} for each in ("none", "snappy", "gzip", "brotli", "lz4", "zstd")),
    {"row_group_size": 7}, {"data_page_version": "2.0"}, {"use_deprecated_int96_timestamps": True},
    {"store_schema": False}], ids=str)
def test_each_way_of_storing_gives_the_same(options, tmp_path):
    ticks().to_csv(tmp_path / "quotes.csv", index=False)
    pq.write_table(pa.table(ticks()), tmp_path / "quotes", **options)
    assert read(tmp_path / "quotes") == read(tmp_path / "quotes.csv")


@pytest.mark.parametrize("kind", [pa.decimal128(18, 9), pa.decimal128(38, 18), pa.decimal64(18, 9),
                                  pa.decimal256(50, 12), pa.string()], ids=str)
def test_decimals_and_nanoseconds_are_exact(kind, tmp_path):
    prices = pa.array([Decimal("123456789.123456789"), Decimal("123456789.123456791")]).cast(kind)
    pq.write_table(pa.table({
        "date": [datetime.date(2026, 3, 10)] * 2, "time": pa.array([1, 999], pa.time64("ns")),
        "symbol": ["A", "A"], "book": [[1], [2]], "open": [True, False], "bid": prices,
        "ask": prices}), tmp_path / "quotes.parquet")
    assert read(tmp_path / "quotes.parquet").split()[1:] == [
        "1773100800000000001,A,123456789.123456789,123456789.123456789",
        "1773100800000000999,A,123456789.123456791,123456789.123456791"]


def test_a_missing_time_rounds_no_other(tmp_path):
    pq.write_table(pa.table({"ts": [1700000000123456789, None], "symbol": ["A", "A"],
                             "price": [1.5, 2.5]}), tmp_path / "quotes.parquet")
    assert read(tmp_path / "quotes.parquet").split()[1:] == ["1700000000123456789,A,1.5,1.5"]


def test_a_partitioned_table_a_zip_and_a_pipe(tmp_path):
    frame = ticks()
    frame.to_parquet(tmp_path / "one.parquet")
    wanted = read(tmp_path / "one.parquet")
    pieces = []
    pq.write_to_dataset(pa.table(frame), tmp_path / "table", ["symbol"], metadata_collector=pieces)
    pq.write_metadata(pa.table(frame.drop(columns="symbol")).schema, tmp_path / "table/_metadata",
                      metadata_collector=pieces)
    (tmp_path / "table/_SUCCESS").touch()
    assert read(tmp_path / "table") == wanted
    with zipfile.ZipFile(tmp_path / "all.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.write(tmp_path / "one.parquet", "one.parquet")
    assert read(tmp_path / "all.zip") == wanted
    piped = subprocess.run([BINARY, "read", "-"], input=(tmp_path / "one.parquet").read_bytes(),
                           capture_output=True)
    assert piped.stdout.decode() == wanted


def test_a_partition_is_a_column_once_a_flag_names_it(tmp_path):
    frame = ticks(symbols=(10107, 14593, 11850)).rename(columns={"symbol": "permno"})
    frame["board"] = np.where(frame["size"] > 30, "main", "odd")
    frame.to_parquet(tmp_path / "one.parquet")
    pq.write_to_dataset(pa.table(frame), tmp_path / "table", ["board", "permno"])
    flags = "--symbol-column", "permno", "--where", "board=main"
    assert read(tmp_path / "table", *flags) == read(tmp_path / "one.parquet", *flags)
    comove("describe", tmp_path / "table", *flags, "--out", schema := tmp_path / "schema.toml")
    assert read(tmp_path / "table", "--schema", schema) == read(tmp_path / "one.parquet", *flags)


@pytest.mark.parametrize("name", ["part-0000{0}-8f2c1a7{0}.c000.snappy.parquet", "part-{0}.csv",
                                  "d5c39a73a04e4561852d28f7a803bc0{0}-0.parquet"])
def test_a_piece_of_a_partitioned_table_is_not_named_for_a_symbol(name, tmp_path):
    for number in 1, 2:
        (file := tmp_path / f"permno={number}" / name.format(number)).parent.mkdir()
        frame = ticks(10 * number).drop(columns="symbol")
        (frame.to_csv if name.endswith("csv") else frame.to_parquet)(file, index=False)
    done = comove("read", tmp_path, check=False)
    assert done.returncode == 1 and "--symbol-pattern 'permno=([^/]+)'" in done.stderr
    rows = read(tmp_path, "--symbol-pattern", "permno=([^/]+)").split()[1:]
    assert sorted(row.split(",")[1] for row in rows) == ["1"] * 10 + ["2"] * 20


def test_a_file_is_named_for_its_symbol(tmp_path):
    for name in ("XOM.parquet", "CVX.snappy.parquet", "COP.parquet.gzip", "APA.pq"):
        ticks(10).drop(columns="symbol").assign(id=b"\xff\0").to_parquet(tmp_path / name)
    assert {row.split(",")[1] for row in read(tmp_path).split()[1:]} == {"XOM", "CVX", "COP", "APA"}


def test_no_row_is_read_that_a_table_does_not_hold(tmp_path):
    frame = ticks(symbols=("XOM", "CVX", "COP", "APA", None))
    frame.to_parquet(tmp_path / "one.parquet")
    pq.write_to_dataset(pa.table(frame), tmp_path / "table", ["symbol"])
    (tmp_path / "table/_temporary").mkdir()
    ticks().to_parquet(tmp_path / "table/_temporary/part.parquet")
    assert read(tmp_path / "table") == read(tmp_path / "one.parquet")
    (tmp_path / "table/_delta_log").mkdir()
    assert "removed rows" in comove("read", tmp_path / "table", check=False).stderr


@pytest.mark.parametrize("ids", [
    pa.array([bytes(16)] * 10, pa.uuid()), pa.array([b"a\0b"] * 10, pa.binary(3)),
    pa.array(["a\0b"] * 10), pa.array(["a\0b"] * 10, pa.string_view()),
    pa.array(["x" * 100_000] * 10)], ids=lambda ids: str(ids.type))
def test_no_cell_makes_a_file_pass_for_binary(ids, tmp_path):
    ticks(10).to_parquet(tmp_path / "plain.parquet")
    (tmp_path / "table").mkdir()
    pq.write_table(pa.table(ticks(10)).append_column("id", ids), tmp_path / "table/a.parquet",
                   store_schema=ids.type == pa.string_view())
    assert read(tmp_path / "table") == read(tmp_path / "plain.parquet")


def test_a_table_of_times_and_numbers_is_never_passed_over(tmp_path):
    ticks().to_parquet(tmp_path / "a.parquet")
    pd.DataFrame({"symbol": ["XOM"], "name": ["Exxon"]}).to_parquet(tmp_path / "names.parquet")
    assert read(tmp_path) == read(tmp_path / "a.parquet")
    ticks()[["symbol", "time", "bid", "ask"]].rename(columns={"time": "when"}).to_parquet(
        tmp_path / "b.parquet")
    done = comove("read", tmp_path, check=False)
    assert done.returncode == 1 and "b.parquet" in done.stderr


def test_the_instants_of_spark_keep_their_time_in_any_zone(tmp_path):
    table = pa.table(ticks()).replace_schema_metadata()
    with pq.ParquetWriter(tmp_path / "spark", table.schema, use_deprecated_int96_timestamps=True,
                          store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": json.dumps(
            {"fields": [{"name": "time", "type": "timestamp"}]})})
    assert read(tmp_path / "spark", "--zone", "Asia/Tokyo").split()[1].startswith(f"{START},")


@pytest.mark.parametrize("dropped", [b"pandas", b"ARROW:schema"])
def test_so_do_those_that_pandas_or_arrow_has_noted(dropped, tmp_path):
    table = pa.table(ticks())
    stored = table.replace_schema_metadata() if dropped == b"pandas" else table
    with pq.ParquetWriter(tmp_path / "old", stored.schema, use_deprecated_int96_timestamps=True,
                          store_schema=dropped == b"pandas") as writer:
        writer.write_table(stored)
        writer.add_key_value_metadata(stored.schema.metadata or {})
    assert read(tmp_path / "old", "--zone", "Asia/Tokyo").split()[1].startswith(f"{START},")


@pytest.mark.parametrize("bid, wanted", [
    (42_000.0, "42000"), (Decimal("150000"), "150000"), (42 * 10**9, "42"), (42e9, "42")])
def test_only_what_can_be_no_price_is_in_billionths(bid, wanted, tmp_path):
    pq.write_table(pa.table({"ts_recv": [START], "symbol": ["A"], "bid_px_00": [bid],
                             "ask_px_00": [bid]}), tmp_path / "book")
    assert read(tmp_path / "book").split()[1] == f"{START},A,{wanted},{wanted}"


@pytest.mark.parametrize("bid, decimals, wanted", [
    (Decimal("15000000"), 0, "15000000"), (5e8, 9, "0.5")])
def test_floats_that_may_be_billionths_are_asked_about(bid, decimals, wanted, tmp_path):
    file = tmp_path / "book"
    pq.write_table(pa.table({"ts_recv": [START, START + 1], "symbol": ["A", "B"],
                             "bid_px_00": [bid, None], "ask_px_00": [bid, bid]}), file)
    assert "--price-decimals 0 or 9" in comove("read", file, check=False).stderr
    assert read(file, "--price-decimals", decimals).split()[1] == f"{START},A,{wanted},{wanted}"


def test_a_folder_does_not_hide_a_column_that_changes(tmp_path):
    (tmp_path / "symbol=BTC").mkdir()
    file = tmp_path / "symbol=BTC/part-0.parquet"
    pq.write_table(pa.table({"ts": [START] * 2, "pair": ["A", "B"], "price": [1, 2]}), file)
    assert "give --symbol-column" in comove("read", file, check=False).stderr
    assert read(file, "--symbol-column", "pair").split()[2] == f"{START},B,2,2"


def test_short_headings_below_a_symbols_folder_are_no_symbols(tmp_path):
    (tmp_path / "symbol=XOM").mkdir()
    file = tmp_path / "symbol=XOM/part-0.parquet"
    pq.write_table(pa.table({"TS": [START], "BP": [100], "AP": [101]}), file)
    assert read(file).split()[1:] == [f"{START},XOM,100,101"]


@pytest.mark.parametrize("kind", [float, int])
def test_billionths_under_a_thousandth_are_asked_about(kind, tmp_path):
    file = tmp_path / "book"
    pq.write_table(pa.table({"ts_recv": [START], "symbol": ["A"], "bid_px_00": [kind(499_500)],
                             "ask_px_00": [kind(500_000)]}), file)
    assert "--price-decimals 0 or 9" in comove("read", file, check=False).stderr
    assert read(file, "--price-decimals", 9).split()[1] == f"{START},A,0.0004995,0.0005"


@pytest.mark.parametrize("names", [["XOM_NBBO"], ["XOM-0"], ["Q1"], ["data-0", "data-1"]])
def test_pieces_below_a_symbols_folder_may_have_any_name(names, tmp_path):
    (tmp_path / "symbol=XOM").mkdir()
    for at, name in enumerate(names):
        times = range(START + at, START + 6, len(names))
        pq.write_table(pa.table({"ts": times, "price": [100 + time % 6 for time in times]}),
                       tmp_path / f"symbol=XOM/{name}.parquet")
    assert read(tmp_path).count(",XOM,") == 6


def test_two_contracts_below_a_symbols_folder_are_not_joined(tmp_path):
    (tmp_path / "symbol=ES").mkdir()
    for name, price in ("ESH6", 100), ("ESM6", 101):
        pq.write_table(pa.table({"ts": range(START, START + 6), "price": [price] * 6}),
                       tmp_path / f"symbol=ES/{name}.parquet")
    assert "their names differ" in comove("read", tmp_path, check=False).stderr


def test_only_what_comove_wrote_is_taken_for_its_own(tmp_path):
    frame = ticks(symbols=["XOM  "]).rename(columns={"time": "ts"}).drop(columns="size")
    frame.to_parquet(tmp_path / "padded.parquet")
    assert read(tmp_path / "padded.parquet").split()[1].split(",")[1] == "XOM"
    for turn, side in enumerate(["bid", "ask"]):
        frame[side] = [Decimal(str(price)) * (n % 5 != turn) for n, price in enumerate(frame[side])]
    frame.to_parquet(tmp_path / "sides.parquet")
    assert "--missing-side" in comove("read", tmp_path / "sides.parquet", check=False).stderr
    wanted = read(tmp_path / "sides.parquet", "--missing-side", "withdrawn")
    read(tmp_path / "sides.parquet", "--missing-side", "withdrawn", "--out", tmp_path / "own.pq")
    unmarked = pq.read_table(tmp_path / "own.pq").replace_schema_metadata()
    pq.write_table(unmarked, tmp_path / "as-of-0.8.0.pq", compression="zstd")
    assert read(tmp_path / "own.pq") == read(tmp_path / "as-of-0.8.0.pq") == wanted


def test_a_book_in_lists_gives_no_instrument(tmp_path):
    pq.write_table(pa.table({"time": ticks(5).time, "update_id": [900, 905, 911, 920, 922],
                             "bids": [[1.5]] * 5, "asks": [[1.6]] * 5}), tmp_path / "BTC.parquet")
    done = comove("read", tmp_path / "BTC.parquet", check=False)
    assert done.returncode == 1 and "lists or records" in done.stderr


def test_a_footer_that_counts_rows_and_lists_none_is_empty(tmp_path):
    ticks(60).to_parquet(tmp_path / "a.parquet")
    pq.write_metadata(pa.table(ticks()).schema, footer := tmp_path / "_common_metadata")
    footer.write_bytes(footer.read_bytes().replace(b"\x16\x00\x19\x0c", b"\x16\x78\x19\x0c", 1))
    assert pq.read_metadata(footer).num_rows == 60
    assert read(tmp_path) == read(tmp_path / "a.parquet")


def test_files_that_were_joined_are_refused(tmp_path):
    ticks().to_parquet(tmp_path / "a.parquet")
    piped = subprocess.run([BINARY, "read", "-"], input=(tmp_path / "a.parquet").read_bytes() * 2,
                           capture_output=True)
    assert piped.returncode == 1 and b"joined end to end" in piped.stderr


@pytest.mark.parametrize("name", ["wide with no name", "two levels"])
def test_a_frame_is_known_without_the_notes_of_pandas(name, tmp_path):
    FRAMES[name]().to_parquet(tmp_path / "frame")
    pq.write_table(pq.read_table(tmp_path / "frame").replace_schema_metadata(), tmp_path / "copy")
    assert read(tmp_path / "copy", "--step", 86400) == read(tmp_path / "frame", "--step", 86400)


def test_a_table_beside_its_csv_is_read_once_or_refused(tmp_path):
    ticks().to_csv(tmp_path / "day.csv", index=False)
    wanted = read(tmp_path)
    ticks().to_parquet(tmp_path / "day.parquet")
    read(tmp_path / "day.csv", "--out", tmp_path / "own.parquet")
    assert read(tmp_path) == wanted
    ticks().assign(time=lambda f: f.time.dt.floor("ms")).to_parquet(tmp_path / "day.parquet")
    assert "one may be made from the other" in comove("read", tmp_path, check=False).stderr
    (tmp_path / "day.parquet").unlink()
    ticks().to_parquet(tmp_path / "table", partition_cols=["symbol"])
    assert "both have the same quotes" in comove("read", tmp_path, check=False).stderr


def test_periods_are_not_taken_for_numbers(tmp_path):
    bars().to_period("D").to_parquet(tmp_path / "bars.parquet")
    assert "to_timestamp()" in comove("read", tmp_path / "bars.parquet", check=False).stderr


def test_a_schema_and_the_checks_are_those_of_csv(tmp_path):
    frame = bars()
    frame.to_parquet(tmp_path / "bars.parquet")
    comove("describe", tmp_path / "bars.parquet", "--step", 86400, "--out", tmp_path / "bars.toml")
    flags = ["--step", 86400, "--schema", tmp_path / "bars.toml"]
    assert read(tmp_path / "bars.parquet", *flags) == read(tmp_path / "bars.parquet", *flags[:2])
    frame.iloc[30:, 0] /= 4
    frame.to_parquet(tmp_path / "bars.parquet")
    refused = comove("read", tmp_path / "bars.parquet", *flags, check=False)
    assert refused.returncode == 1 and "XOM" in refused.stderr and "--splits" in refused.stderr


def test_damage_is_refused(tmp_path):
    file = tmp_path / "quotes.parquet"
    pq.write_table(pa.table(ticks()), file, compression="none", write_page_checksum=True)
    sound = file.read_bytes()
    for damaged in (sound[:-9], sound[:500] + bytes([sound[500] ^ 1]) + sound[501:]):
        file.write_bytes(damaged)
        refused = comove("read", file, check=False)
        assert (refused.returncode, refused.stdout) == (1, "")
        assert "may be damaged or cut short" in refused.stderr


def test_what_comove_writes_pyarrow_reads_exactly(tmp_path):
    rows = [f"{START + 1},\"'=SUM(A1)\",123456789.123456789,123456789.5",
            f'{START + 2},"A, B",0.000000000,2', f"{START + 3},007,1,1.01"]
    plain = "ts,symbol,bid,ask\n" + "\n".join(rows) + "\n"
    (tmp_path / "quotes.csv").write_text(plain)
    read(tmp_path / "quotes.csv", "--out", tmp_path / "quotes.parquet")
    table = pq.read_table(tmp_path / "quotes.parquet", page_checksum_verification=True)
    assert table["ts"].type == pa.timestamp("ns", "UTC")
    assert table["ts"].cast("int64").to_pylist() == [START + 1, START + 2, START + 3]
    assert table["symbol"].to_pylist() == ["=SUM(A1)", "A, B", "007"]
    assert table["bid"].to_pylist() == [Decimal("123456789.123456789"), 0, 1]
    assert read(tmp_path / "quotes.parquet") == read(tmp_path / "quotes.csv") == plain


def test_a_full_disk_is_told(tmp_path):
    ticks().to_parquet(tmp_path / "quotes.parquet")
    os.symlink("/dev/full", tmp_path / "full.parquet")
    failed = comove("export", "correlations", tmp_path / "quotes.parquet", "--version",
                    START // 10**9 + 10, "--out", tmp_path / "full.parquet", check=False)
    assert failed.returncode == 1 and "full.parquet: cannot be written" in failed.stderr


def test_it_is_fed_once_exported_and_replayed_with_the_same_digests(tmp_path):
    made, exported = tmp_path / "made.parquet", tmp_path / "exported.parquet"
    comove("gen", "--instruments", 50, "--rate", 500, "--seconds", 90, "--history", 0,
           "--start", START // 10**9,
           "--out", made)
    quotes = pq.read_metadata(made).num_rows

    def digests(file):
        return [(each["version"], each["digest"])
                for each in json_lines(comove("replay", file, "--json").stdout) if "digest" in each]

    wanted = digests(made)
    with LocalCluster(tmp_path / "data", "--searchers", 0) as cluster:
        for _ in range(2):
            cluster.run("feed", made)
        cluster.run("split", "NOBODY", "2:1", "--at", "2026-03-11T00:00Z")
        wait_for(lambda: cluster.run("export", "results", check=False).stdout)
        cluster.run("export", "quotes", "--out", exported)
        (tmp_path / "exported.csv").write_text(cluster.run("export", "quotes").stdout)
        pairs = ["export", "correlations", "--version", wanted[60][0]]
        cluster.run(*pairs, "--out", tmp_path / "pairs.parquet")
        (tmp_path / "pairs.csv").write_text(cluster.run(*pairs).stdout)
    table = pq.read_table(exported)
    assert table.column_names == ["ts", "symbol", "bid", "ask", "version", "split"]
    assert table.num_rows == quotes + 1
    assert read(exported, "--jumps=keep") == read(tmp_path / "exported.csv", "--jumps=keep")
    assert len(wanted) > 80 and digests(exported)[:len(wanted)] == wanted
    pd.testing.assert_frame_equal(
        pd.read_parquet(tmp_path / "pairs.parquet"), check_exact=True,
        right=pd.read_csv(tmp_path / "pairs.csv", float_precision="round_trip", na_filter=False))
