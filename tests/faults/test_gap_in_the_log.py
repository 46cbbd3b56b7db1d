"""A lone gateway loses entries that its checkpoint covers, which leaves a gap in the log.

No replay of quotes can cross that gap, so the campaigns' checker cannot judge such a run.
"""

import io
import json
import os
import signal
import time
from pathlib import Path

from faults.acts import flip_bit, segments
from reference import Rules, View, Window
from reference.returns import read_returns
from support import LocalCluster, comove, json_lines, wait_for
from support.cluster import frozen
from support.restoring import restore_folders

RULES, VIEW = Rules(window=8, min_moves=4), View(threshold=0.9)


def test_results_resume_and_are_true(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 2\n")
    cluster = LocalCluster(tmp_path)
    comove("plan", "--hosts", tmp_path / "hosts", "--out", cluster.file, "--port", cluster.port,
           "--gateways", 1, "--searchers", 1, "--window", RULES.window,
           "--min-moves", RULES.min_moves, "--threshold", VIEW.threshold)
    market = "gen", "--profile", "small", "--history", 10, "--start", int(time.time())
    cluster.founds = True
    with cluster:
        generator = cluster.spawn(*market)
        screen = cluster.spawn("watch", "--json")
        wait_for(cluster.latest)
        [gateway] = cluster.nodes("gateway")
        folder = Path(gateway["data"])
        wait_for((folder / "checkpoint").exists)
        offset, damaged_from = segments(folder)[-1].stat().st_size, time.time()
        wait_for(lambda: (folder / "checkpoint").stat().st_mtime > damaged_from + 3)
        generator.kill()
        os.kill(gateway["pid"], signal.SIGSTOP)
        flip_bit(segments(folder)[-1], offset + 100)
        os.kill(gateway["pid"], signal.SIGKILL)
        lost_at = time.time()
        wait_for(lambda: cluster.nodes("gateway")[0]["state"] == "no log")
        # The other nodes run on, while `up` is kept from starting the gateway again.
        with frozen([{"pid": cluster.supervisor.pid}]):
            os.kill(pid := cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
            wait_for(lambda: not list(Path(f"/proc/{pid}").glob("task/*/fd/*")))
            assert "entries are lost" in restore_folders(cluster, "--accept-loss")
        cluster.found()
        cluster.spawn(*market)
        last = int(lost_at) + 2 * RULES.window
        wait_for(lambda: (cluster.latest() or {}).get("version", 0) >= last)

        messages = []
        while not messages or messages[-1].get("version", 0) < last:
            messages.append(json.loads(screen.stdout.readline()))
        results = [message for message in messages if message.get("version", 0) > lost_at]
        first = results[0]["version"]
        replay = cluster.run("replay", "--stored-returns", "--from", first, "--json").stdout
        export = cluster.run("export", "quotes", check=False)

    assert export.returncode == 1 and "the log has lost some of the quotes" in export.stderr
    digests = {result["version"]: result["digest"] for result in json_lines(replay)}
    assert all(result["digest"] == digests[result["version"]] for result in results)
    # The last window is far enough from the gap to follow from the quotes that are left.
    returns = read_returns(io.StringIO(export.stdout), RULES)
    Window(returns, results[-1]["version"], VIEW).check(results[-1])
