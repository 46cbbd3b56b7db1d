"""A range as CSV tells the versions that it can say nothing about."""

import urllib.request
from pathlib import Path

from e2e.test_list_view_api import SMALL, get

from support import LocalCluster, wait_for
from support.made_market import START, noise, prices_of, write_quotes


def test_its_header_has_the_gaps_that_the_json_has(tmp_path: Path) -> None:
    def header(first: int, last: int) -> str | None:
        url = f"http://127.0.0.1:{cluster.port}/v1/results?from={first}&to={last}&format=csv"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
            return answer.headers["Gaps"]

    with LocalCluster(tmp_path / "data", *SMALL) as cluster:
        cluster.run("feed", write_quotes(tmp_path / "q.csv", prices_of(noise(20, 5))))
        wait_for(lambda: (get(cluster, "/v1/range")["last"] or 0) > START + 10)
        gap, = get(cluster, f"/v1/results?from={START - 9}&to={START + 10}")["gaps"]
        assert header(START - 9, START + 10) == f"{gap['from']}-{gap['to']} no quotes"
        assert header(START + 5, START + 10) is None
