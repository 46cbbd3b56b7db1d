"""`feed` stores nothing again that an earlier release stored. The client writes its cursor."""

import pytest

import comove
from support import LocalCluster, json_lines, wait_for

START = 1_700_000_000


def test_a_table_that_an_earlier_release_read_otherwise_is_not_stored_again(tmp_path):
    table = "".join(f"{START + n},{n},{100 + n % 3},{50 + n % 7}\n" for n in range(30))
    (file := tmp_path / "table.csv").write_text("time,n,AA,BB\n" + table)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", file, "--layout", "wide")
        with comove.Feed(cluster.file, history=True) as feed:
            # Release 0.4.0 wrote only these words.
            feed.send("AA", 100, time_ns=(START + 30) * 10**9,
                      cursor=b" ".join([b"file/1", *feed.stored_cursor().split()[4:8]]))
        assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
        cluster.run("feed", file, "--layout", "wide")
        assert cluster.run("export", "quotes").stdout.count("\n") - 1 == 91


def test_a_file_is_not_stored_again_after_an_earlier_release_fed_an_older_one(tmp_path):
    rows = "".join(f"{START + n},A,100\n" for n in range(40, 80))
    (file := tmp_path / "q.csv").write_text("time,symbol,price\n" + rows)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        cluster.run("feed", file)
        with comove.Feed(cluster.file, history=True) as feed:
            for n in range(5):
                feed.send("B", 100, time_ns=(START + n) * 10**9, cursor=f"file/1 {n + 1} 0 ab cd")
        assert "Nothing was sent" in cluster.run("feed", file, check=False).stderr
        assert cluster.run("export", "quotes").stdout.count("\n") - 1 == 45


TICKS = "ts,symbol,price\n" + "".join(f"{START + 10 + n},A,10{n}.25\n" for n in range(8))
BARS = "time,symbol,open,high,low,close\n" + "".join(
    f"{START + 10 + 30 * n},A,100,120,99,10{n}.25\n" for n in range(8))


@pytest.mark.parametrize("text, words, stored", [
    pytest.param(TICKS, "5 0 3e80b318e79cc09a a588113c611402e8 e79cc09b 95e9a816 0 0", 5,
                 id="grown"),
    pytest.param(TICKS, "5 0 3e80b318e79cc09a a588113c611402e8 e79cc09b 95e9a816 0 0 1 2", 3,
                 id="two refused"),
    pytest.param(TICKS,
                 "5 0 3e80b318e79cc09a fc5fbc72b26f3443 e79cc09b 7b30f50f d5ad258b2e1d5287 0",
                 4, id="torn"),
    pytest.param(BARS, "5 0 a047d01a9a1ffa8f ac602a58de165eae 9a1ffa8f 5070eae7 0 0", 5, id="bars"),
    pytest.param(BARS, "1 0 3e80b318e79cc09a 3e80b318e79cc09a e79cc09b 51f6e20f 0 0", 1,
                 id="one bar, at its start"),
])
def test_a_bookmark_of_release_0_6_0_resumes(tmp_path, text, words, stored):
    (file := tmp_path / "q.csv").write_text(text)
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        with comove.Feed(cluster.file, history=True) as feed:
            feed.send_many([], [], cursor=f"file/2 {-2**63} {-2**63} 0 {words}")
        for before in stored, 8:
            (totals,) = json_lines(cluster.run("feed", file, "--json").stdout)
            assert (totals["resumed_after"], totals["acked"]) == (before, 8 - before)


@pytest.mark.parametrize("flags", [[], ["--twin", "day"], ["--twin", "other"]])
@pytest.mark.parametrize("counted", [0, 2, 3])
def test_rows_that_were_refused_a_twin_of_release_0_6_0_are_sent_again(tmp_path, counted, flags):
    """Its bookmark has at most their count. A run fails if that is more than the log can trace."""
    (file := tmp_path / "q.csv").write_text(TICKS)
    words = f"5 0 3e80b318e79cc09a a588113c611402e8 e79cc09b 95e9a816 0 {counted}"
    times = [(4_000_000_000 if n % 2 else START + 10 + n) * 10**9 for n in range(5)]
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        def prices():
            lines = cluster.run("export", "quotes").stdout.split()[1:]
            return sorted(line.split(",")[2] for line in lines)

        old = comove.Feed(cluster.file, history=True, twin="day")
        old.send_many(["A"] * 5, [f"10{n}.25" for n in range(5)], times_ns=times,
                      numbers=range(1, 6), cursor=f"file/2 {-2**63} {-2**63} 0 {words}")
        assert old.flush().refused == 2
        old.close()
        follower = cluster.spawn("feed", file, "--follow", *flags)
        wait_for(lambda: "107.25" in prices())
        follower.terminate()
        assert follower.wait(60) == (counted > 2)
        assert prices() == [f"10{n}.25" for n in range(8)]
