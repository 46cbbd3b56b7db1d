"""`gateways add` in a drill, or in a cluster that began as one and was kept, writes a cluster file by which feeds and nodes refuse the log until both new gateways have seats. 0.8.0 takes the feed.

Promise: docs/machines.md, "Changing the number of gateways".
Trigger: `restore --drill`, then `gateways add H4 H5`. Until both have seats the file lists addresses that the roster lacks.
Cause: is_unmeant_drill (runtime/gateway_dialers.cpp), since fd3bd342.
With the argument "control" the cluster is restored with --read-only.
"""
from operator_tools_rig import *

lost, now, archive = Cluster(), int(time.time()), folder()
lost.run("archive", "set", "--to", archive, "--every", 1)
lost.run("feed", quotes_file(now - 900, 100, names("AB")))
lost.run("backup", "--to", folder())
lost.kill()
cluster = Cluster(net=1, restore=["--from", archive, "--read-only" if CONTROL else "--drill"])
adding = cluster.launch("add", "gateways", "add", "127.0.1.8", "127.0.1.9", "--wait", 30, "--cluster", cluster.file)
wait(lambda: "127.0.1.9" in cluster.file.read_text())
time.sleep(1)
meanwhile = cluster.run("feed", quotes_file(now - 700, 10, names("AB")), "--line", "more", check=False, timeout=40)
for name in "gateway-4", "gateway-5":
    cluster.launch(name, "node", "--name", name, "--cluster", cluster.file, "--data", cluster.dir / name)
adding.wait(40)
verdict(adding.returncode or meanwhile.returncode, f"`add` exits {adding.returncode}: {last(cluster.log('add'))}; a feed meanwhile exits {meanwhile.returncode}: {last(meanwhile.said)}")
