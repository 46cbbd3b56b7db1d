"""Some joined files have the text of a sound one."""

from pathlib import Path

import pytest

from support import comove
from support.bugs import known_bug, promised


@known_bug("unseen join")
@pytest.mark.parametrize("first, later, flags", [
    ("Date,AAA,BBB", "Date,CCC,DDD", ["--header", "Date,AAA,BBB", "--skip-bad-rows"]),
    (",AAA,BBB", ",2502,3086", [])])
def test_other_symbols_prices_do_not_go_to_the_first_files(
    tmp_path: Path, first: str, later: str, flags: list[str]
) -> None:
    rows = [f"2025-03-{day},{2500 + day},{3100 - day}" for day in range(10, 20)]
    (tmp_path / "a.csv").write_text("\n".join([first, *rows[:5], later, *rows[5:], ""]))
    done = comove("read", tmp_path / "a.csv", "--step", 86400, *flags, check=False)
    with promised():
        assert done.stdout.count(",AAA,") <= 5
