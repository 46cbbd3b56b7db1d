"""Open bugs of the gateways' files."""

import time

from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("fixesH-3", always=False)
def test_feed_does_not_vouch_for_the_oldest_segment_of_a_lone_gateway_that_lacks_it(tmp_path):
    start = int(time.time()) - 600
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,bid,ask\n" + "".join(
        f"{start + n},PRECIOUS,{100 + n % 7}.00,{100 + n % 7}.01\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file)
        folder = cluster.folder / "gateway-1"
        bulk = cluster.spawn("gen", "--profile", "small", "--rate", 2000000, "--history", 0)
        oldest = min(wait_for(lambda: list(folder.glob("segment-*-*.*")), 240))
        bulk.kill()
        # The checkpoint must cover the segment, and so must have a symbol that came after it.
        cluster.spawn("gen", "--instruments", 5, "--history", 0, "--line", "more")
        later = tmp_path / "later.csv"
        later.write_text(f"ts,symbol,bid,ask\n{time.time_ns()},AFTERWARDS,10.00,10.01\n")
        cluster.spawn("feed", later, "--line", "later")
        checkpoint = folder / "checkpoint"
        wait_for(lambda: checkpoint.exists() and b"AFTERWARDS" in checkpoint.read_bytes(), 240)
        cluster.stop_nodes("gateway-1")
        oldest.unlink()
        cluster.start_nodes("gateway-1")
        cluster.wait_for_gateways()
        again = cluster.run("feed", file, check=False)
        with promised():
            assert again.returncode == 1
