"""The manual's renewal of the certificate, with no restart."""

import contextlib
import socket
import ssl
import time

from support import comove, wait_for
from support.planned import PlannedCluster


def shows(node, port, authority):
    tls = ssl.create_default_context(cadata=authority)
    with contextlib.suppress(ssl.SSLError), socket.create_connection((node["host"], port)) as plain:
        with tls.wrap_socket(plain, server_hostname=node["host"]):
            return True
    return False


def all_show(nodes, authority):
    return all(shows(node, node[port], authority) for node in nodes
               for port in ("port", "metrics_port", "http_port") if node.get(port))


def test_nodes_and_a_running_producer_take_a_new_authority_and_certificate(tmp_path):
    with PlannedCluster(tmp_path / "old", "--searchers", 1, "--valid-days", 10) as cluster:
        feed = cluster.spawn("gen", "--instruments", 300, "--rate", 5000)
        cluster.run("status", "--wait", 120, "--expect", "results")
        nodes = cluster.nodes()
        assert all("expires within 10 days" in node["detail"] for node in nodes)
        comove("plan", "--hosts", cluster.folder / "hosts", "--secure", "--out",
               tmp_path / "new/cluster.toml")
        own, new = cluster.folder / "credentials", tmp_path / "new/credentials"
        old_authority = (own / "authority.pem").read_text()
        new_authority = (new / "authority.pem").read_text()

        # Out of order: first the key does not fit, and then the authority does not.
        for name in ("node.pem", "node.key"):
            (own / name).write_text((new / name).read_text())
            time.sleep(1.1)
            assert all_show(nodes, old_authority)
        (own / "authority.pem").write_text(old_authority + new_authority)
        wait_for(lambda: all_show(nodes, new_authority))
        (own / "authority.pem").write_text(new_authority)
        wait_for(lambda: not any("expires" in node["detail"] for node in cluster.nodes()))
        assert [node["pid"] for node in cluster.nodes()] == [node["pid"] for node in nodes]

        # Those that ran throughout must now call anew.
        leader = next(node for node in cluster.nodes("gateway") if node["leader"])
        cluster.stop_machine(leader["host"])
        cluster.start_machine(leader["host"])
        cluster.run("status", "--wait", 120, "--expect", "ready")
        cluster.run("status", "--wait", 120, "--expect", "results")
        assert feed.poll() is None
