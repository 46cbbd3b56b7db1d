"""A publisher keeps the windows that it was asked about, but not through a restore."""

import json
import shutil
from pathlib import Path

from support import wait_for
from support.nodes import NodeCluster
from support.small_market import BANKS, ENERGY, START, write_prices


def test_a_lost_list_views_details_are_not_served_for_the_next(tmp_path: Path) -> None:
    prices = write_prices(tmp_path / "prices.csv", [ENERGY, BANKS], seconds=40)
    with NodeCluster(tmp_path / "cluster", "window = 20\nmin_moves = 5", gateway=1) as cluster:
        def members_of(path: str) -> list[str]:
            """Waits for the first group of a result, or for a group's detail."""
            body = wait_for(lambda: (got := cluster.get(path))[0] == 200 and json.loads(got[1]))
            if "groups" not in body:
                return sorted(body["members"])
            return members_of(path.replace("?", f"/groups/{body['groups'][0]['id']}?"))

        def detail_of_list(symbols: list[str]) -> list[str]:
            cluster.run("views", "create", "mine", "--symbols", ",".join(symbols))
            return members_of(f"/v1/results/{START + 40}?view=mine")

        def has_spell(symbol: str) -> bool:
            path = f"/v1/groups?view=mine&symbol={symbol}"
            body = wait_for(lambda: (got := cluster.get(path))[0] == 200 and json.loads(got[1]))
            return body["spells"] != []

        folder, backup = cluster.folder / "gateway-1", tmp_path / "backup"
        cluster.run("feed", prices)
        wait_for(lambda: "digest" in cluster.get(f"/v1/results/{START + 40}")[1])
        cluster.stop_nodes("gateway-1")
        shutil.copytree(folder, backup)
        cluster.start_nodes("gateway-1")
        cluster.wait_for_gateways()
        assert detail_of_list(ENERGY) == ENERGY
        assert has_spell(ENERGY[0]) and not has_spell(BANKS[0])

        cluster.stop_nodes("gateway-1")
        shutil.rmtree(folder)
        backup.rename(folder)
        cluster.restore()
        wait_for(lambda: cluster.get("/v1/views/mine")[0] == 404)
        assert detail_of_list(BANKS) == BANKS
        assert has_spell(BANKS[0]) and not has_spell(ENERGY[0])
