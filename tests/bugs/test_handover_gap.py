"""Between a line's old log giving it up and its new log opening it, neither has it."""

import subprocess
import time

from support import BINARY, LocalCluster, wait_for
from support.bugs import known_bug, promised
from support.cluster import frozen


@known_bug("core4-6", always=False)
def test_a_line_whose_producer_dies_as_it_moves_is_named(tmp_path):
    def start_twin_at(site):
        file = cluster.file.with_name(f"at-{site}.toml")
        file.write_text(cluster.file.read_text().replace(f'"{site}-*"', '"nyse"'))
        flags = ["--follow", "--numbered", "--twin", "day", "--line", "nyse", "--cluster", file]
        twin = subprocess.Popen([BINARY, "feed", "-", *flags], stdin=subprocess.PIPE, text=True)
        twin.stdin.write(f"seq,time,symbol,price\n1,{time.time():.3f},A,1\n")
        twin.stdin.close()
        return twin

    def await_result(after):
        return wait_for(lambda: (last := cluster.latest()) and last["version"] > after and last)

    flags = "--searchers", 1, "--site", "east", "--site", "west"
    with LocalCluster(tmp_path / "cluster", *flags) as cluster:
        assert start_twin_at("west").wait(120) == 0
        small = "--instruments", 5, "--history", 0
        cluster.spawn("gen", *small, "--line", "arca")
        old = cluster.spawn("gen", *small, "--line", "nyse")
        wait_for(lambda: "nyse" in {line["name"] for line in await_result(time.time())["lines"]})
        # The main log gives the line up at once, and the twin's wait for west keeps the gap open.
        with frozen([node for node in cluster.nodes("gateway") if node["site"] == "west"]):
            new = start_twin_at("east")
            try:
                old.wait(60)
            finally:
                new.kill()
                new.wait()
        missing = await_result(time.time() + 5)["missing_lines"]
        with promised():
            assert "nyse" in missing
