"""`feed` stores nothing again that an earlier release stored. The client writes its cursor."""

import comove
from support import LocalCluster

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
