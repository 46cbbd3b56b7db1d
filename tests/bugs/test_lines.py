"""What a line's log cannot yet know of what was stored before."""

import contextlib
import subprocess
import time

from e2e.test_moving_lines import add_site, write_rows
from support import BINARY, LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen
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


@known_bug("A8", always=False)
def test_a_line_that_opened_behind_a_cut_and_leaves_its_site_is_stored_once(tmp_path):
    file = tmp_path / "quotes.csv"
    with LocalCluster(tmp_path / "cluster", "--searchers", 1) as cluster:
        without_site = cluster.file.with_name("without-site.toml")
        without_site.write_text(cluster.file.read_text())
        add_site(cluster)
        cluster.run("gen", "--instruments", 20, "--history", 0, "--seconds", 1, "--line", "tokyo-2")
        gateways = cluster.nodes("gateway")
        main, site = ([node for node in gateways if bool(node["site"]) == at] for at in (0, 1))
        write_rows(file, 5)
        with contextlib.ExitStack() as later:
            with frozen(main):
                time.sleep(3)  # The site hangs up, so nothing of the line waits in a connection.
                first = cluster.spawn("feed", file, "--line", "tokyo", "--follow")
                time.sleep(12)
                first.kill()
                later.enter_context(frozen(site))
            subprocess.run([BINARY, "feed", file, "--line", "tokyo", "--cluster", without_site],
                           timeout=300)
        cluster.run("status", "--wait", 60)
        stored = cluster.run("export", "quotes").stdout.count(",A,")
        with promised():
            assert stored == 5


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
