"""A site's limits spare the newest window, as the main log's do."""

import time

from support import LocalCluster, comove, wait_for

START = 1_700_000_000


def test_a_site_keeps_the_newest_window_though_the_main_log_has_its_prices(tmp_path):
    """The market fills a segment, and all of it lies in one window."""
    files = {}
    # A large file is stored far ahead of its seals. The thin one puts steps in the first segment.
    for start, rate, seconds in (START - 10, 1000, 10), (START, 50_000, 400):
        file = files[start + seconds] = tmp_path / f"east-{start}.csv.zst"
        comove("gen", "--profile", "small", "--rate", rate, "--history", 0, "--seconds", seconds,
               "--start", start, "--out", file)

    with LocalCluster(tmp_path / "cluster", "--window", 600, "--site", "east") as cluster:
        cluster.stop()
        text = cluster.file.read_text()
        cluster.file.write_text(text.replace("retention_bytes = 0", "retention_bytes = 1"))
        cluster.start()
        for last, file in files.items():
            cluster.spawn("feed", file, "--line", file.name)
            wait_for(lambda: {node.get("version") for node in cluster.nodes("gateway")} == {last},
                     240)
        time.sleep(6)  # Three checkpoints, after any of which a limit may act.
        folders = list(cluster.folder.glob("east-gateway-?"))
        assert folders
        for folder in folders:
            assert list(folder.glob("segment-0000000000000001.1-0*"))
