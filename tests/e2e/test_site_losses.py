"""What results and history say of prices that neither the main log nor their site has any more."""

import json
import shutil

from support import LocalCluster, comove, json_lines, wait_for
from support.faithful import SHORT_WINDOW, digests
from support.restoring import snapshot

START = 1_700_000_000
LOST = range(START + 11, START + 21)


def test_what_a_site_has_dropped_is_named_after_the_main_log_is_restored(tmp_path):
    def feed(start, seconds, rate):
        file = tmp_path / f"east-{start}.csv.zst"
        comove("gen", "--profile", "small", "--rate", rate, "--history", 0, "--seconds", seconds,
               "--start", start, "--out", file)
        cluster.spawn("feed", file, "--line", file.name)
        wait_until_sealed(start + seconds)

    def wait_until_sealed(version):
        wait_for(lambda: {node.get("version") for node in cluster.nodes("gateway")} == {version},
                 240)

    def replay():
        return cluster.run("replay", "--json", "--effort", 0.01)

    with LocalCluster(tmp_path / "cluster", *SHORT_WINDOW, "--site", "east") as cluster:
        feed(START, 10, rate=1000)
        cluster.stop()
        for folder in cluster.folder.glob("gateway-?"):
            snapshot(folder, tmp_path / "backup" / folder.name)
        cluster.start()
        feed(START + 10, 10, rate=1000)
        feed(START + 20, 400, rate=50_000)  # It fills the first segment.
        before = digests(replay())  # Up to here, which is far beyond the loss's last window.

        cluster.stop()
        unlimited = cluster.file.read_text()
        cluster.file.write_text(unlimited.replace("retention_bytes = 0", "retention_bytes = 1"))
        cluster.start()
        feed(START + 420, 30, rate=1000)
        wait_for(lambda: not any(cluster.folder.glob("east-gateway-?/segment-0000000000000001.*")))

        cluster.stop()
        cluster.file.write_text(unlimited)
        for backup in (tmp_path / "backup").iterdir():
            shutil.rmtree(cluster.folder / backup.name)
            shutil.copytree(backup, cluster.folder / backup.name)
        cluster.start()
        wait_until_sealed(START + 450)

        results = [each for each in json_lines(replay().stdout) if each["type"] == "result"]
        changed = [each for each in results
                   if each["digest"] != before.get(each["version"], each["digest"])]
        assert changed and all("site.east" in each["missing_lines"] for each in changed)
        assert results[-1]["missing_lines"] == []
        wait_for(lambda: cluster.get(f"/v1/results/{START + 450}")[0] == 200)
        _, body = cluster.get(f"/v1/results?from={LOST[0]}&to={LOST[-1]}")
        assert json.loads(body)["gaps"] == [{"from": LOST[0], "to": LOST[-1], "cause": "deleted"}]
