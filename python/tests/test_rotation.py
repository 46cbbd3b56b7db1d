import json
from pathlib import Path
from types import SimpleNamespace

import pytest

from comove.cluster import Address, Cluster
from comove.rotation import Rotation

CASES = json.loads((Path(__file__).parents[2] / "tests/traces/moves/cases.json").read_bytes())
FILE = """
format = 1
id = "test"
zones = [{name = "a", hosts = ["a1", "a2", "a3"]}, {name = "b", hosts = ["b1", "b2"]}]
nodes = [{role = "publisher", hosts = ["a1", "a2", "a3", "b1", "b2"], http_port = 1}]
"""


def test_a_list_views_screens_start_at_the_publishers_that_the_specification_names():
    publishers = tuple(Address(f"node{i}", 7400) for i in range(10))
    cluster = Cluster(publishers=publishers, views=("raw",))
    for view in "oil", "oil@ann":
        rotation = Rotation(cluster, [view])
        assert [rotation.take(link).host for link in (0, 1)] == ["node9", "node8"]
    assert len({Rotation(cluster, ["raw"]).take(0) for _ in range(50)}) > 2


def test_links_share_a_zone_only_once_all_publishers_elsewhere_have_failed(tmp_path):
    (tmp_path / "cluster.toml").write_text(FILE)
    cluster = Cluster.load(tmp_path / "cluster.toml")
    for _ in range(50):
        rotation = Rotation(cluster)
        zone = rotation.take(0).host[0]
        tried = []
        for _ in range(4):
            tried.append(rotation.take(1).host)
            rotation.give_back(1)
        elsewhere = {host for host in cluster.zones if host[0] != zone}
        assert set(tried[:len(elsewhere)]) == elsewhere and len(set(tried)) == 4
        rotation.note_success(1)
        assert rotation.take(1).host in elsewhere


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_a_link_follows_advice_as_in_the_shared_cases(case):
    publishers = [Address(f"host-{rank}", 1) for rank in range(len(case["zones"]))]
    zones = {each.host: zone for each, zone in zip(publishers, case["zones"])}
    rotation = Rotation(SimpleNamespace(publishers=publishers, zones=zones))
    for link, rank in enumerate([case["own"], *case["taken"]]):
        rotation._advised[link] = publishers[rank]
        rotation.take(link)
    leaves = rotation.follow(0, [str(publishers[rank]) for rank in case["advised"]])
    rotation.give_back(0)
    assert (publishers.index(rotation.take(0)) if leaves else None) == case["goes_to"]
