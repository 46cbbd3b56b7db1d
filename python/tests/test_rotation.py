from comove.cluster import Cluster
from comove.rotation import Rotation

FILE = """
format = 1
id = "test"
zones = [{name = "a", hosts = ["a1", "a2", "a3"]}, {name = "b", hosts = ["b1", "b2"]}]
nodes = [{role = "publisher", hosts = ["a1", "a2", "a3", "b1", "b2"], http_port = 1}]
"""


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
