"""Open bugs of the gateways' files."""

import time

from faults.acts import flip_bit, segments
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug(140)
def test_feed_makes_good_an_entry_that_a_lone_gateway_has_lost(tmp_path):
    start = int(time.time()) - 600
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + n},PRECIOUS,{100 + n % 7}.00,{100 + n % 7}.01\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file)
        folder, fed_at = cluster.folder / "gateway-1", time.time()
        # The checkpoint must cover the file, and one is saved only after a new entry.
        cluster.spawn("gen", "--instruments", 5, "--history", 0, "--seconds", 8)
        checkpoint = folder / "checkpoint"
        wait_for(lambda: checkpoint.exists() and checkpoint.stat().st_mtime > fed_at + 3)
        cluster.stop_nodes("gateway-1")
        [segment] = segments(folder)
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        cluster.start_nodes("gateway-1")
        cluster.wait_for_gateways()

        again = cluster.run("feed", file, check=False)
        stored = cluster.run("export", "quotes", check=False).stdout.count(",PRECIOUS,")
        with promised():
            assert again.returncode != 0 or stored == 20
