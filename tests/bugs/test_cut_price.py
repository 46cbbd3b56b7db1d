"""A price that is cut short is still a price."""

from support import LocalCluster
from support.bugs import known_bug, promised

START = 1_700_000_000
HEADER = "ts,symbol,price\n"


def prices(cluster):
    return [row.split(",")[2] for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]


@known_bug(77)
def test_a_price_that_is_cut_in_its_decimals_is_not_stored(tmp_path):
    """The writer has gone, and the row looks as whole as the one before."""
    text = f"{HEADER}{START},A,412.1\n{START + 1},A,412.25\n"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        for part in (text[:-2], text):
            (tmp_path / "quotes.csv").write_text(part)
            cluster.run("feed", tmp_path / "quotes.csv", check=False)
        assert prices(cluster)[-1] == "412.25"
        with promised():
            assert prices(cluster) == ["412.1", "412.25"]
