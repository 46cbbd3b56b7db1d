"""A line that `sites add` takes over goes on from where it was."""

from support import LocalCluster

START = 1_700_000_000


def write_rows(file, rows):
    file.write_text("ts,symbol,price\n" + "".join(f"{START + n},A,{n + 1}\n" for n in range(rows)))


def add_site(cluster):
    cluster.run("sites", "add", "tokyo", *["127.0.0.1"] * 3)
    cluster.spawn("up", "--host", "127.0.0.1", "--only", "tokyo", "--data", cluster.folder)
    cluster.run("status", "--wait", 60)


def stored_prices(cluster):
    rows = cluster.run("export", "quotes").stdout.splitlines()[1:]
    return sorted(int(row.split(",")[2]) for row in rows)


def test_a_growing_file_is_stored_once_though_its_line_moves_to_a_site(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        write_rows(file, 5)
        cluster.run("feed", file, "--line", "tokyo")
        add_site(cluster)
        write_rows(file, 10)
        cluster.run("feed", file, "--line", "tokyo")
        assert stored_prices(cluster) == list(range(1, 11))
