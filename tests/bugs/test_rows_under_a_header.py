"""Of two rows that both look like symbols, above one of units, the lower is taken."""

from pathlib import Path

from support import comove
from support.bugs import known_bug, promised


@known_bug("names for symbols")
def test_the_header_gives_the_symbols(tmp_path: Path) -> None:
    head = ["Date,AAPL,CSCO", ",APPLE,CISCO", ",USD,EUR"]
    rows = [f"2025-03-{day},100.{day},50.{day}" for day in range(10, 20)]
    (tmp_path / "a.csv").write_text("\n".join([*head, *rows, ""]))
    done = comove("read", tmp_path / "a.csv", "--step", 86400)
    with promised():
        assert done.stdout.count(",AAPL,") == len(rows)
