"""A bookmark of release 0.8.0 knows only its own file, and only by the times that it got."""

import subprocess

from e2e.test_overlapping_files import local_rows, stored
from support import LocalCluster
from support.bugs import known_bug, promised
from support.faithful import SHORT_WINDOW
from support.vendor_files import save


@known_bug("of files that 0.8.0 has fed in another zone")
def test_a_file_that_0_8_0_fed_is_not_stored_again_in_another_zone(tmp_path):
    file = save(tmp_path, {"q.csv": local_rows(0, 10)})
    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW) as cluster:
        flags = ["--zone", "Asia/Tokyo", "--line", "day", "--cluster", cluster.file]
        subprocess.run([cluster.binary, "feed", "-", "--follow", *flags], input=file.read_text(),
                       text=True, check=True)
        cluster.run("retire", "day", "--cursor", f"file/3 {-2**63} {-2**63} 0 10 0 "
                    "ed45128ec160d53d 44f83c96ebaa6ea1 c160d53d fce794116939ec13 0 0 0")
        cluster.run("feed", file, "--zone", "America/New_York", "--line", "day", check=False)
        with promised():
            assert stored(cluster) == 10
