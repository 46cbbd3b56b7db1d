"""`feed` hears only of the losses of the log that has the line now."""

import time

from e2e.test_moving_lines import START, add_site
from faults.acts import flip_bit, segments
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("losses", always=False)
def test_feed_does_not_vouch_for_what_the_lines_old_log_has_lost_to_damage(tmp_path):
    file = tmp_path / "quotes.csv"
    file.write_text("ts,symbol,price\n" + "".join(f"{START + n},PRECIOUS,1\n" for n in range(20)))
    with NodeCluster(tmp_path / "cluster", "window = 2\nmin_moves = 1", gateway=1) as cluster:
        cluster.run("feed", file, "--line", "tokyo")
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
        assert cluster.run("feed", file, "--line", "tokyo", check=False).returncode == 1
        add_site(cluster)
        code = cluster.run("feed", file, "--line", "tokyo", check=False).returncode
        with promised():
            assert code != 0
