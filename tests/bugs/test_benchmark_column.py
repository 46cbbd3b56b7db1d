"""A table's holdings have an unknown heading, and its benchmarks a known one."""

from support import comove, json_lines
from support.bugs import known_bug, promised
from support.small_market import LONERS, write_prices

HELD, BENCHMARKS = ["0700.HK", "7203.T", "6758.T"], ["EWH", "EWJ", "DXJ"]


@known_bug("benchmark-column")
def test_a_list_of_holdings_is_not_read_as_its_benchmarks(tmp_path):
    quotes = write_prices(tmp_path / "quotes.csv", [HELD + BENCHMARKS], LONERS, 60)
    rows = ["RIC,Benchmark Ticker", *map(",".join, zip(HELD, BENCHMARKS)), ""]
    (table := tmp_path / "list.csv").write_text("\n".join(rows))
    done = comove("replay", quotes, "--window", 40, "--json", "--symbols-file", table, check=False)
    if done.returncode != 0:
        assert "head" in done.stderr
        return
    members = json_lines(done.stdout)[-1]["groups"][0]["members"]
    with promised():
        assert set(members) == set(HELD)
