"""What no file can prove. Each test shows what the reader does with such a text."""

from pathlib import Path

from e2e.test_unlike_bars import date, walks
from support import LocalCluster, comove
from support.vendor_files import DAILY, START, save, text


def test_a_last_price_with_no_line_end_is_stored_and_then_its_whole_form(tmp_path: Path) -> None:
    """The writer has gone, and `412.2` looks as whole as the price before."""
    whole = f"ts,symbol,price\n{START},A,412.1\n{START + 1},A,412.25\n"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for part in (whole[:-2], whole):
            (tmp_path / "quotes.csv").write_text(part)
            cluster.run("feed", tmp_path / "quotes.csv", check=False)
        stored = cluster.run("export", "quotes").stdout.splitlines()[1:]
    assert [row.split(",")[2] for row in stored] == ["412.1", "412.2", "412.25"]


def test_the_date_in_a_files_own_name_is_its_day_and_the_report_says_so(tmp_path: Path) -> None:
    path = save(tmp_path, {"ES_2024-12-20.csv": "time,price\n09:30:00,100\n"})
    done = comove("read", path)
    assert "\n1734687000000000000,ES," in done.stdout and "the date in the path" in done.stderr
    assert "\n1733131800000000000,ES," in comove("read", path, "--date", "2024-12-02").stdout


def test_a_close_counts_on_the_date_that_it_shows_unless_it_is_said_to_end_there(
    tmp_path: Path
) -> None:
    """These trade every day and move apart, so nothing shows that B's dates are a day late."""
    def first_day_of_b(*flags: object) -> int:
        rows = comove("read", tmp_path, *DAILY, *flags).stdout.splitlines()
        return int(next(row for row in rows if ",B," in row)[:10]) // 86_400

    save(tmp_path, {f"{name}.csv": text("date,close", [
        f"{date(day + late)},{prices[late]:.4f}" for day, prices in enumerate(walks(90, 0))])
        for late, name in enumerate("AB")})
    assert first_day_of_b() == first_day_of_b("--stamp", "end", "--bar-seconds", 86_400) + 1
