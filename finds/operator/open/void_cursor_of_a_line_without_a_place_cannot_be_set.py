"""After a restore with lost entries, a producer whose line has lost its place among the 64 is refused for good: the `retire --cursor` that it is told to give fails.

Promise: W8 ("Lost entries void cursors until `retire --cursor`"), S7, where they meet Q1's 64 lines. Also docs/sites.md: `retire OLD` "prints the time that it had reached".
Trigger: a line stores a cursor and ends; 64 other lines come and go (a line for each file or day); a restore with --accept-loss.
Cause: Leader::open (gateway/leader.cpp) looks for `existing` lines only by find_line, which has those with a place. The refusal just below uses
floor_of, which also has the evicted and shelved ones.
With the argument "control" only 10 other lines run.
"""
from operator_tools_rig import *
import comove as client

cluster, now = Cluster(), int(time.time())
with client.Feed(str(cluster.file), line="nyse", history=True) as feed:
    feed.send("A0", 100, 101, time_ns=(now - 9000) * 10**9, cursor="18250")
cluster.run("gen", "--profile", "small", "--rate", 20_000, "--history", 0, "--seconds", 10, "--start", now - 8000)
for day in range(10 if CONTROL else 70):
    cluster.run("feed", quotes_file(now - 7000 + day * 20, 2, ["Q"]), "--line", f"day{day}")
time.sleep(5)  # For a checkpoint.
cluster.kill()
old = folder() / "gateway-1"
shutil.move(cluster.dir / "gateway-1", old)
for name in cluster.gateways[1:]:
    shutil.rmtree(cluster.dir / name)
cluster.run("restore", "--from", old, "--data", (sealed := folder()), "--take-over")  # Only so that the small log is in a sealed segment.
segment = max((sealed / "gateway-1").glob("segment-*"), key=lambda path: path.stat().st_size)
content = bytearray(segment.read_bytes())
content[len(content) // 3] ^= 1
segment.write_bytes(content)
said = cluster.run("restore", "--from", sealed / "gateway-1", "--data", cluster.dir, "--take-over", "--accept-loss").said
assert "entries are lost" in said, said
cluster.start(*cluster.nodes)
cluster.run("gateways", "found")
cluster.ready()


def resume():
    try:
        with client.Feed(str(cluster.file), line="nyse", history=True, patience_s=10) as feed:
            return feed.stored_cursor()
    except client.Error as error:
        return str(error)


assert "comove retire nyse --cursor" in (first := resume()), first
done = cluster.run("retire", "nyse", "--cursor", "18250", check=False)
verdict((cursor := resume()) != b"18250", f"`retire nyse --cursor 18250` exits {done.returncode} ({done.said[:60]}), and the producer then gets: {cursor[:90]}")
