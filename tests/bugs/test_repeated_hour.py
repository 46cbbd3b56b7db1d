"""A long silence in the second pass of an hour looks like a straggler from the first."""

from pathlib import Path

from e2e.test_followed_times import NEW_YORK, night
from support import comove
from support.bugs import known_bug, promised

FIRST_01_55 = "1699163700"


@known_bug("silence in a repeated hour")
def test_a_row_after_a_long_silence_stays_in_the_second_pass(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text(night("00:59", "01:30", "01:02", "01:55", "02:01"))
    done = comove("read", tmp_path / "a.csv", "--step", 60, *NEW_YORK, check=False)
    with promised():
        assert FIRST_01_55 not in done.stdout
