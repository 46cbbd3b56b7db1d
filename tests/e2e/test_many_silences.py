"""The gateways remember only so many silences, and the log's steps tell the rest."""

import json

from support import wait_for
from support.made_market import START
from support.nodes import NodeCluster


def test_the_oldest_of_very_many_silences_is_not_said_to_have_had_quotes(tmp_path):
    with NodeCluster(tmp_path) as cluster:
        cluster.stop_nodes("judge-1")
        rows = "".join(f"{START + 3 * i}.5,A,{100 + i % 2}\n" for i in range(4500))
        cluster.pipe().communicate("ts,symbol,price\n" + rows, timeout=120)
        cluster.wait_until_sealed(START + 3 * 4499 + 1)
        cluster.start_nodes("judge-1")
        wait_for(lambda: json.loads(cluster.get("/v1/range")[1]).get("last"))
        status, body = cluster.get(f"/v1/results/{START + 32}")
        assert (status, json.loads(body)["cause"]) == (404, "no quotes")
        gaps = cluster.json(f"/v1/sizes?from={START - 5}&to={START + 2999}")["gaps"]
        with_quotes = [(gap["from"], gap["to"]) for gap in gaps if gap["cause"] != "no quotes"]
        assert with_quotes == [(START + 1 + 3 * i,) * 2 for i in range(1000)]
        assert [gap["from"] for gap in gaps] == [START - 5, *(gap["to"] + 1 for gap in gaps[:-1])]
