"""A follower whose clock is fast never takes the quotes that were refused for stored."""

import os
import re
import subprocess
import time

from e2e.test_feeding_whole import SLOW_CLOCK
from support import BINARY, LocalCluster


def test_it_counts_none_as_stored_though_it_is_killed(tmp_path):
    shim, file = tmp_path / "fast.so", tmp_path / "live.csv"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim],
                   input=SLOW_CLOCK.replace("-=", "+=").encode(), check=True)
    with LocalCluster(tmp_path / "cluster") as cluster, file.open("w", buffering=1) as text:
        text.write("ts,symbol,price\n")
        command = [BINARY, "feed", file, "--follow", "--cluster", cluster.file]
        for _ in range(20):
            with subprocess.Popen(command, env=os.environ | {"LD_PRELOAD": str(shim)}) as feed:
                for _ in range(200):
                    text.write(f"{time.time_ns() + 599 * 10**9},A,1\n")
                    time.sleep(0.001)
                feed.kill()
        last = cluster.run("feed", file, check=False)
    assert not re.search("resuming after the [1-9]", last.stderr)
