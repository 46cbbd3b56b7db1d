"""Where the main log does not wait for a site as one log would for its lines."""

import os
import subprocess
import sys

from support import LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.python_client import install_python_client

# The site's line restarts with a short backlog, is quiet for 7 s, and then quotes on time.
PRODUCERS = """
import sys, threading, time, comove
start = int(time.time()) + 1

def carry(line):
    feed, is_restarted = comove.Feed(sys.argv[1], line), line == "home"
    for second in (n / 50 for n in range(24 * 50)):
        if line == "east" and 10.8 <= second < 17.8:
            continue
        if second >= 10.5 and not is_restarted:
            feed.flush(), feed.close(), time.sleep(max(0, start + 12.5 - time.time()))
            feed, is_restarted = comove.Feed(sys.argv[1], line), True
        time.sleep(max(0, start + second - time.time()))
        stamp = int((start + second) * 1e9) if line == "east" else None
        feed.send(line + ("-resumed" if second > 17 else ""), 100 + second, time_ns=stamp)
    feed.finish()

for line in ("home", "east"):
    threading.Thread(target=carry, args=[line]).start()
"""


@known_bug("core2-12", always=False)
def test_a_sites_line_that_resumes_on_time_is_not_late_under_a_long_wait(tmp_path):
    client = os.environ.get("COMOVE_PYTHON_SITE") or install_python_client(tmp_path / "client")
    with LocalCluster(tmp_path / "cluster", "--site", "east") as cluster:
        text = cluster.file.read_text().splitlines()
        text = [line for line in text if not line.startswith("max_wait_ms")]
        text.insert(text.index("[settings]") + 1, "max_wait_ms = 3000")
        cluster.file.write_text("\n".join(text) + "\n")
        cluster.run("settings", "--apply")
        subprocess.run([sys.executable, "-c", PRODUCERS, cluster.file], check=True, timeout=120,
                       env=os.environ | {"PYTHONPATH": str(client)})

        def resumed():
            rows = [row.split(",") for row in cluster.run("export", "quotes").stdout.split()]
            rows = [row for row in rows if row[1] == "east-resumed"]
            return all(row[4] for row in rows) and rows

        late = [row for row in wait_for(resumed) if int(row[4]) > int(row[0][:10]) + 1]
    with promised():
        assert late == []
