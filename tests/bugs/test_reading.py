"""What the reader of quote files still gets wrong."""

from support import comove
from support.bugs import known_bug, promised
from support.vendor_files import DAILY, save, text


@known_bug("clients2-2")
def test_a_day_of_ticks_whose_times_are_bare_numbers_is_not_read_at_midnight(tmp_path):
    rows = [f"2025-03-10,{93000 + i},A,{100 + i % 3 / 100}" for i in range(50)]
    done = comove("read", save(tmp_path, {"q.csv": text("date,hms,symbol,price", rows)}),
                  check=False)
    with promised():
        assert len({row.split(",")[0] for row in done.stdout.splitlines()[1:]}) != 1


@known_bug("clients2-4")
def test_an_eastern_midnight_with_no_zone_has_one_date_alone_and_in_its_week(tmp_path):
    def last(days):
        rows = [f"2025-03-{day}T15:00:00Z,A,1{day}" for day in days]
        path = save(tmp_path, {"q.csv": text("timestamp,symbol,close", rows)})
        return comove("read", path, *DAILY).stdout.splitlines()[-1]
    alone, in_its_week = last([20]), last(range(16, 21))
    with promised():
        assert alone == in_its_week
