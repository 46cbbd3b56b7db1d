"""A site that is added with a file whose `step` is not the log's acknowledges quotes that can never count, and keeps their line for life. `status` exits 0.

Promise: Z7 (sites give the same results as none); docs/configuration.md (the log's own settings are in force); docs/archive.md (after a restore "the cluster file may be a new one").
Trigger: a cluster with --step 2 is restored under a newly planned file, which has the default step and works well. Then `sites add`, as the manual says.
Cause: a new site's leader logs its file's settings (Leader::Leader), and SiteUplink::inform_leader then ignores the main log's for good. SiteUplink::obstacle lets it take
quotes all the same, and neither `sites add` nor `gateways found` compares the steps.
With the argument "control" the new file has the same step.
"""
from operator_tools_rig import *

first, backup = Cluster("--step", 2), folder()
first.run("archive", "set", "--to", folder(), "--every", 1)
first.run("backup", "--to", backup)
first.kill()
cluster = Cluster("--step", 2 if CONTROL else 1, restore=("--from", backup, "--read-only"))
cluster.market("AB", 6)
try:
    add_site(cluster)
except RuntimeError as refusal:
    verdict(False, f"it is refused: {refusal}")
feed = cluster.launch("tokyo-feed", "feed", "-", "--follow", "--line", "tokyo", "--cluster", cluster.file, stdin=subprocess.PIPE, text=True)
feed.stdin.write("ts,symbol,bid,ask\n")
for _ in range(100):
    feed.stdin.write("".join(f"{time.time():.3f},{name},100,100.01\n" for name in names("T")))
    feed.stdin.flush()
    time.sleep(0.1)
result, status = cluster.must("GET", "/v1/latest"), cluster.run("status", check=False)
feed.stdin.close()
verdict(feed.wait(150) == 0 and result["instruments"] < 18, f"`feed` exits {feed.returncode}, `status` {status.returncode}; results have {result['instruments']} of 18 instruments, "
        f"and miss {result['missing_lines']}")
