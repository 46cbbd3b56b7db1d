"""`books follow` and Python's set each trade in its own book, or name it."""

import contextlib
import os
import subprocess
from pathlib import Path

import comove
import pytest

from e2e.test_trades import held, put
from support import LocalCluster, json_lines, wait_for
from support.cluster import frozen
from support.planned import PlannedCluster
from support.users import client_file, create_token


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("following")
    (folder / "names.csv").write_text("symbol,aliases\nXOM,XOM.N|A.XOM\n")
    flags = "--searchers", 1, "--names", folder / "names.csv"
    with LocalCluster(folder / "cluster", *flags) as running:
        yield running


def follow(cluster, lines):
    command = [cluster.binary, "books", "follow", "--cluster", cluster.file]
    return subprocess.run(command, input=lines, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("lines", [
    "Tech-EU,AAPL,1\nTech-EU+,AAPL,-5\n",
    "Tech-EU＋,KO,-5\nTech-EU&,KO,-5\nTech (EU),AAPL,1\n",
    "Tech (EU)+,AAPL,-5\nTech (EU),AAPL,1\n",
    "Tech (EU),AAPL,1\nTech/EU,AAPL,-5\n",
    "Tech-EU,AAPL,1\nTech (EU),AAPL,-5\n",
    "Tech (EU),KO,-5\nTech-EU,AAPL,1\nTech (EU),AAPL,-5\n",
    "Tech-EU',KO,-5\n(Tech-EU),KO,-5\nTech-EU’,KO,-5\nTech-EU,AAPL,1\n",
])
def test_a_label_that_may_mean_another_book_is_named_and_left_out(cluster, tmp_path, lines):
    put(cluster, "Tech-EU")
    done = follow(cluster, lines)
    assert done.returncode == 1 and "left out line" in done.stderr
    assert held(cluster, "Tech-EU") == {"OLD": 1, "AAPL": 1}
    (tmp_path / "books.csv").write_text(lines.replace("AAPL,-5", "MSFT,-5"))
    loading = cluster.run("books", "load", "--plain", tmp_path / "books.csv", check=False)
    assert loading.returncode == 1 and "MSFT" not in held(cluster, "Tech-EU")


def test_a_position_gets_only_the_last_of_its_spellings(cluster, tmp_path):
    put(cluster, "a")
    (tmp_path / "trades.csv").write_text("a,XOM,1\na,XOM.N,2\na,A.XOM,3\na,XOM.N,4\na,KO,5\n")
    done = cluster.run("books", "follow", tmp_path / "trades.csv", "--to-end", "--json")
    assert [batch["books"] for batch in json_lines(done.stdout)] == [{"a": {"XOM.N": 4, "KO": 5}}]
    assert held(cluster, "a") == {"OLD": 1, "XOM": 4, "KO": 5}
    assert comove.Books(cluster.file).follow([("a", "XOM.N", 6), ("a", "XOM", 7)] * 2) == 0
    assert held(cluster, "a")["XOM"] == 7


def test_a_book_may_be_called_by_its_name_and_by_its_id(tmp_path):
    full = "a@user:ann"
    rows = [(full, "KO", 1), ("a", "KO", 2), (full, "GE", 3), ("a", "GE", 4), (full, "GE", 5)]
    (tmp_path / "trades.csv").write_text("".join(f"{row[0]},{row[1]},{row[2]}\n" for row in rows))
    with PlannedCluster(tmp_path / "secured") as secured:
        token = create_token(secured, "ann", "--user", "ann", "--rights", "read,create")
        file = client_file(secured, tmp_path / "ann", token)
        books = comove.Books(file)
        books.put("a", {"OLD": 1})
        subprocess.run([secured.binary, "books", "follow", tmp_path / "trades.csv", "--to-end",
                        "--cluster", file], check=True)
        assert books.get("a").positions == {"OLD": 1, "KO": 2, "GE": 5}
        books.put("a", {"OLD": 1})
        assert books.follow(rows) == 0
        assert books.get("a").positions == {"OLD": 1, "KO": 2, "GE": 5}


def test_a_bad_first_line_or_an_endless_one_stops_nothing_else(cluster):
    put(cluster, "a")
    done = follow(cluster, f"a,,25000\na,KO,1\na,GE,{'0' * 200_000}2\na,JPM,3\n")
    assert "left out line 1" in done.stderr and "left out line 3" in done.stderr
    assert held(cluster, "a") == {"OLD": 1, "KO": 1, "JPM": 3}


def test_other_headings_are_refused_after_an_empty_line_too(cluster):
    put(cluster, "a")
    assert "line 2: the columns" in follow(cluster, "\nbook,symbol,quantity\na,KO,100\n").stderr
    assert held(cluster, "a") == {"OLD": 1}


def test_python_names_each_bad_trade_and_sets_all_others(cluster):
    put(cluster, "a", "b")
    rows = [("a", f"S{number}", number + 1) for number in range(1500)]
    bad = [("b", "", 1), ("", "KO", 1), ("b", "GE", 1e16), ("b", None, 1), ("b", "KO"),
           (None, "KO", 1), ("b", "KO", "lots")]
    mixed = list(rows)
    for place, row in enumerate(bad):
        mixed.insert(200 * place, row)
    with pytest.warns(UserWarning, match="left out") as said:
        assert comove.Books(cluster.file).follow([*mixed, ("b", "JPM", 2)]) == len(bad)
    assert len(said) == len(bad)
    assert held(cluster, "a") == {"OLD": 1} | {symbol: value for _, symbol, value in rows}
    assert held(cluster, "b") == {"OLD": 1, "JPM": 2}


def test_a_file_that_is_emptied_during_an_outage_loses_no_trade(cluster, tmp_path):
    put(cluster, "a")
    file = tmp_path / "trades.csv"
    file.write_text("a,A,1\n")

    def append_until_read(line):
        with file.open("a") as more:
            more.write(line)
        wait_for(lambda: offset_in(following.pid, file) == file.stat().st_size)

    with cluster.spawn("books", "follow", file) as following:
        try:
            wait_for(lambda: "A" in held(cluster, "a"))
            with frozen(cluster.nodes("publisher")):
                append_until_read("a,B,1\n")
                append_until_read("a,C,1\n")
                os.truncate(file, 0)
                append_until_read("a,D,1\n")
            wait_for(lambda: "D" in held(cluster, "a"))
        finally:
            following.kill()
    assert sorted(held(cluster, "a")) == ["A", "B", "C", "D", "OLD"]


def offset_in(pid, file):
    with contextlib.suppress(FileNotFoundError):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            if link.resolve() == file:
                return int(Path(f"/proc/{pid}/fdinfo/{link.name}").read_text().split()[1])
    return None
