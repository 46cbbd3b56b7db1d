"""What the reader of quote files, and replays, still get wrong."""

from support import LocalCluster, comove
from support.bugs import known_bug, promised
from support.vendor_files import DAILY, save, text


@known_bug("clients2-4")
def test_an_eastern_midnight_with_no_zone_has_one_date_alone_and_in_its_week(tmp_path):
    def last(days):
        rows = [f"2025-03-{day}T15:00:00Z,A,1{day}" for day in days]
        path = save(tmp_path, {"q.csv": text("timestamp,symbol,close", rows)})
        return comove("read", path, *DAILY).stdout.splitlines()[-1]
    alone, in_its_week = last([20]), last(range(16, 21))
    with promised():
        assert alone == in_its_week


@known_bug("fixesF-3")
def test_a_single_evening_price_has_one_date_alone_and_in_its_week(tmp_path):
    def last(days):
        rows = [f"2025-03-{day}T20:00:00-04:00,A,1{day}" for day in days]
        path = save(tmp_path, {"q.csv": text("timestamp,symbol,price", rows)})
        return comove("read", path, *DAILY).stdout.splitlines()[-1]
    alone, in_its_week = last([20]), last(range(17, 21))
    with promised():
        assert alone == in_its_week


@known_bug("clients3-11")
def test_a_day_of_ticks_is_not_dated_by_an_expiry_in_its_name(tmp_path):
    rows = [f"10:00:{second:02},FUT,100" for second in range(60)]
    path = save(tmp_path, {"2025-02-11/FUT_20250321.csv": text("time,symbol,price", rows)})
    done = comove("read", path, check=False)
    with promised():
        assert "2025-03-21 10:00:00" not in done.stderr


@known_bug("clients3-11")
def test_days_under_an_unknown_heading_are_seen_though_the_clock_runs_on(tmp_path):
    rows = [f"2025-02-1{day},1{day}:00:0{second},A,100" for day in (1, 2) for second in (0, 1)]
    path = save(tmp_path, {"export_2025-03-01.csv": text("Tag,time,symbol,price", rows)})
    done = comove("read", path, check=False)
    with promised():
        assert "2025-03-01 11:00:00" not in done.stderr


@known_bug("clients4-4")
def test_one_day_of_packed_hours_is_not_read_as_epoch_seconds(tmp_path):
    rows = [f"20250211{hour:02},A,100" for hour in range(24)]
    done = comove("read", save(tmp_path, {"q.csv": text("time,symbol,price", rows)}), check=False)
    with promised():
        assert "2034-" not in done.stderr


@known_bug("fixesF-3")
def test_a_file_of_daily_prices_that_grows_by_its_second_date_is_stored_once(tmp_path):
    rows = [f"2025-03-{day}T16:00:00-04:00,{symbol},100" for day in (17, 18) for symbol in "AB"]
    with LocalCluster(tmp_path / "data", "--searchers", 1, *DAILY) as cluster:
        cluster.run("feed", save(tmp_path, {"q.csv": text("time,symbol,price", rows[:2])}))
        cluster.run("feed", save(tmp_path, {"q.csv": text("time,symbol,price", rows)}), check=False)
        stored = cluster.run("export", "quotes").stdout.splitlines()[1:]
    with promised():
        assert len(stored) <= 4
