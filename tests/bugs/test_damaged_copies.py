"""Folders on most gateways run as they are, before the restore could count what they lack."""

import shutil
from pathlib import Path

from faults.acts import flip_bit, segments
from operations.test_procedures import send, stored
from support import wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster


@known_bug("late damage on most gateways")
def test_a_restore_says_that_it_stops_at_damage_in_every_copy(tmp_path: Path) -> None:
    with NodeCluster(tmp_path) as cluster:
        names, backup = cluster.names("gateway"), tmp_path / "gateway-1"
        for symbol in "BEFORE", "PRECIOUS", "AFTER":
            send(cluster, symbol)
        wait_for(lambda: any(b"AFTER" in file.read_bytes() for file in segments(backup)))
        cluster.stop_nodes(*names)
        (backup / "checkpoint").unlink(missing_ok=True)
        segment = next(file for file in segments(backup) if b"PRECIOUS" in file.read_bytes())
        flip_bit(segment, segment.read_bytes().index(b"PRECIOUS"))
        for name in names[1:]:
            shutil.rmtree(tmp_path / name)
            shutil.copytree(backup, tmp_path / name)
        cluster.start_nodes(*names)
        cluster.wait_for_gateways()
        said = cluster.found("--restore")
        cluster.wait_for_gateways()
        symbols = stored(cluster)
        assert "BEFORE" in symbols
        with promised():
            assert "AFTER" in symbols or "left out" in said
