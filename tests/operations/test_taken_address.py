"""A node refuses a link that is meant for another, whose address it has taken."""

import contextlib
import select
import socket
import threading

from support import wait_for
from support.nodes import ROLES, NodeCluster
from support.restoring import MARKET


def carry(caller, port):
    with caller, contextlib.suppress(OSError):
        with socket.create_connection(("127.0.0.1", port)) as node:
            while True:
                ready = select.select([caller, node], [], [])[0][0]
                if not (data := ready.recv(1 << 16)):
                    return
                (node if ready is caller else caller).sendall(data)


def test_a_judge_finds_its_correlator_once_the_address_is_that_ones_again(tmp_path):
    with NodeCluster(tmp_path, "window = 20\nmin_moves = 5", "[tuning]\nstripes = 2", gateway=1,
                     correlator=2) as cluster:
        first = cluster.port + ROLES["correlator"]
        cluster.stop_nodes("correlator-1", "judge-1")
        with socket.create_server(("127.0.0.1", first)) as taken:
            cluster.start_nodes("judge-1")
            taken.settimeout(60)
            threading.Thread(target=carry, args=(taken.accept()[0], first + 1), daemon=True).start()
        cluster.start_nodes("correlator-1")
        cluster.spawn(*MARKET)
        wait_for(lambda: cluster.node("judge-1")["ready"] and cluster.latest())
