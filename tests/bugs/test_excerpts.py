"""A file that says too little is read as the commonest file with the same text would be."""

from pathlib import Path

import pytest

from e2e.test_unlike_bars import date, walks
from support import comove
from support.bugs import known_bug, promised

HOURLY = [f"2024-03-14T{hour}:30:00Z,A,100,101,99,100.{hour}\n" for hour in range(14, 20)]
NEWEST_FIRST = [f"{1_700_000_100 - n // 2},A,100.{n:02}1\n" for n in range(40)]


def read(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    return comove("read", path, "--step", 60).stdout.partition("\n")[2]


@known_bug("excerpts")
@pytest.mark.parametrize("header, rows, few", [
    pytest.param("time,symbol,open,high,low,close\n", HOURLY, 1, id="the length of bars"),
    pytest.param("ts,symbol,price\n", NEWEST_FIRST, 2, id="the order of rows"),
])
def test_the_rows_of_one_time_are_read_as_in_their_whole_file(tmp_path, header, rows, few):
    whole = read(tmp_path / "q.csv", header + "".join(rows))
    excerpt = read(tmp_path / "q.csv", header + "".join(rows[:few]))
    with promised():
        assert excerpt in whole


@known_bug("excerpts")
def test_an_expiry_in_the_path_is_not_taken_for_the_day(tmp_path):
    quotes = read(tmp_path / "ES_2024-12-20" / "q.csv", "time,symbol,price\n09:30:00,ES,100\n")
    with promised():
        assert not quotes.startswith("1734687000")


@known_bug("excerpts")
def test_daily_closes_that_are_dated_a_day_apart_are_refused(tmp_path: Path) -> None:
    for late, name in enumerate(("A.csv", "B.csv")):
        rows = [f"{date(day + late)},{prices[late]:.4f}\n" for day, prices in enumerate(walks(90))]
        (tmp_path / name).write_text("date,close\n" + "".join(rows))
    done = comove("read", tmp_path, "--step", 86400, check=False)
    with promised():
        assert done.returncode == 1
