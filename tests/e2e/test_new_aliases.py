"""An alias that the operator adds changes no position, now or in the past."""

from e2e.test_trades import held, trade
from support import LocalCluster, wait_for
from support.api import ask, get
from support.small_market import start_feed

HISTORIES = {
    "mended": [{"XOM.N": 5e6}, {"XOM": 5e6, "XOM.N": 0}],
    "moved": [{"XOM.N": 5e6}, {"XOM": 5e6}, {"XOM.N": 0}],
    "both": [{"XOM.N": 3e6}, {"XOM": 2e6}],
    "turned": [{"XOM": 3e6}, {"XOM.N": 2e6}],
}


def test_a_new_alias_adds_a_books_spellings_up_until_either_is_set(tmp_path):
    (tmp_path / "names.csv").write_text("symbol,aliases\nXOM,XOM.X\n")
    flags = "--searchers", 1, "--names", tmp_path / "names.csv"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        start_feed(cluster)
        wait_for(cluster.latest)
        books = {f"{name}-{way}": steps for name, steps in HISTORIES.items()
                 for way in ("patched", "traded")}
        for name, steps in ({"plain": [{"XOM": 5e6}]} | books).items():
            assert ask(cluster, "PUT", f"/v1/books/{name}", {"positions": steps[0]})[0] == 201
        start = wait_for(cluster.latest)["version"] + 1
        wait_for(lambda: (cluster.latest() or {}).get("version", 0) > start)
        for name, (_, *later) in books.items():
            for positions in later:
                status, answer = (trade(cluster, {name: positions}) if name.endswith("traded") else
                                  ask(cluster, "PATCH", f"/v1/books/{name}",
                                      {"positions": positions})[:2])
                assert status == 200
        before = {name: held(cluster, name) for name in books}
        first = answer["first_version"]
        wait_for(lambda: (cluster.latest() or {}).get("version", 0) > first + 2)

        cluster.stop()
        for table in (tmp_path / "names.csv", *cluster.folder.glob("names*.csv")):
            table.write_text("symbol,aliases\nXOM,XOM.X|XOM.N\n")
        cluster.start()
        wait_for(lambda: ask(cluster, "GET", "/v1/books/plain")[0] == 200)
        assert {name: held(cluster, name) for name in books} == before

        def gains(since):
            path = f"/v1/pnl?from={since}&to={first + 2}"
            answer = wait_for(lambda: (got := ask(cluster, "GET", path))[0] == 200 and got[1])
            return {book["name"]: book["gain"] for book in answer["books"]}

        whole = gains(start)
        for name in "mended-traded", "mended-patched":
            assert whole[name] == whole["plain"]
        assert len(set(gains(first).values())) == 1

        assert trade(cluster, {"both-traded": {"XOM": 1}, "turned-traded": {"XOM.N": 1}})[0] == 200
        assert ask(cluster, "PATCH", "/v1/books/both-patched", {"positions": {"XOM": 1}})[0] == 200
        for name in "both-traded", "turned-traded", "both-patched":
            assert get(cluster, f"/v1/books/{name}")["positions"] == {"XOM": 1}
