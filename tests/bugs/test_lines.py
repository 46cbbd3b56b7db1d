"""What a line's log cannot yet know of what was stored before."""

import subprocess

from support import BINARY, wait_for
from support.bugs import known_bug, promised
from support.nodes import NodeCluster

START = 1_700_000_000


@known_bug(75)
def test_a_later_leader_notices_one_price_of_a_twin_that_sends_only_a_part(tmp_path):
    def send(cluster, wrong, first=1):
        rows = "".join(f"{n},{START}.{n:03},A,{999 if n == wrong else n}\n"
                       for n in range(first, 201))
        flags = ["--follow", "--numbered", "--twin", "day", "--cluster", cluster.file]
        return subprocess.run([BINARY, "feed", "-", *flags], input="seq,time,symbol,price\n" + rows,
                              text=True, capture_output=True, timeout=120).returncode

    with NodeCluster(tmp_path, gateway=1) as cluster:
        assert send(cluster, wrong=None) == 0
        # The first quote of a batch may be kept exactly, and two batches rarely begin side by side.
        codes = []
        for wrong in (150, 151, 152):
            cluster.stop_nodes("gateway-1")
            cluster.start_nodes("gateway-1")
            cluster.wait_for_gateways()
            codes.append(send(cluster, wrong, first=149))
        with promised():
            assert 0 not in codes


@known_bug("fixesC-2", always=False)
def test_a_twin_that_resumes_with_its_next_irregular_number_is_not_named(tmp_path):
    with NodeCluster(tmp_path, "window = 30", gateway=1) as cluster:
        for seconds in (range(1, 6), range(6, 11)):
            rows = "".join(f"{n * n},{START + n},A,{n}\n" for n in seconds)
            twin = cluster.pipe("--numbered", "--twin", "day")
            twin.communicate(f"seq,time,symbol,price\n{rows}", timeout=120)
            assert twin.returncode == 0
        path = f"/v1/results/{START + 11}"
        wait_for(lambda: cluster.get(path)[0] == 200)
        missing = cluster.json(path)["missing_lines"]
        with promised():
            assert missing == []
