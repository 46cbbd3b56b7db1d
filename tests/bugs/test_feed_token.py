"""What `feed` cannot tell without the view token."""

import shutil

from support import comove
from support.bugs import known_bug, promised
from support.planned import PlannedCluster
from support.vendor_files import START, save, text


@known_bug("fixesI-4")
def test_a_past_file_of_new_symbols_is_stored_after_many_others(tmp_path):
    def file_of(stem):
        rows = [f"{START + second},{stem}{n},100" for second in range(30) for n in range(200)]
        return save(tmp_path, {"q.csv": text("ts,symbol,price", rows)})

    with PlannedCluster(tmp_path / "cluster") as cluster:
        cluster.run("feed", file_of("A"))
        (held := tmp_path / "producer/credentials").mkdir(parents=True)
        for name in "authority.pem", "feed.token":
            shutil.copy(cluster.folder / "credentials" / name, held)
        own = shutil.copy(cluster.file, held.parent)
        done = comove("feed", file_of("B"), "--cluster", own, check=False)
        assert "needs the view token" in done.stderr
        with promised():
            assert "Nothing was sent" not in done.stderr
