"""A trade of format 7 does not say whether it is older than an alias."""

from operations.test_released_books import answer
from operations.test_released_formats import RELEASED, restore
from support.bugs import known_bug, promised


@known_bug("alias after a trade of format 7", always=False)
def test_a_new_alias_changes_no_position_before_the_upgrade_is_finished(tmp_path):
    with restore(RELEASED / "0.8.0-books", tmp_path, "nothing") as cluster:
        answer(cluster, "/v1/books/both", "PUT", {"positions": {"XOM.N": 5}})
        answer(cluster, "/v1/books", "PATCH", {"books": {"both": {"XOM": 3}}})
        cluster.stop()
        (cluster.folder / "names.csv").write_text("symbol,aliases\nXOM,XOM.N\n")
        cluster.file.write_text('names = "names.csv"\n' + cluster.file.read_text())
        cluster.start()
        positions = answer(cluster, "/v1/books/both")["positions"]
        with promised():
            assert positions == {"XOM": 3, "XOM.N": 5}
