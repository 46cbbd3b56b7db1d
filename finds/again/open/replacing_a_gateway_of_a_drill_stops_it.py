"""`gateways replace` in a drill, or in a cluster that began as one and was kept, makes every running node and client refuse all its gateways at its next dial.
Saving a book fails at once, and results and feeds stop at the next restart of the gateways. 0.8.0 goes on.

Promise: docs/machines.md, "Nothing else needs a restart, since the gateways tell every node and client where they" are.
Trigger: `restore --drill`, then `gateways replace gateway-2 NEW`, by the manual.
Cause: is_unmeant_drill (runtime/gateway_dialers.cpp) and _receive (leader_link.py), since fd3bd342, refuse a drill if any listed address has no seat.
The file that each running program has read still lists the replaced gateway. Nothing ends a drill's mark.
With the argument "control" the cluster is restored with --read-only.
"""
from operator_tools_rig import *

lost, now, archive = Cluster(), int(time.time()), folder()
lost.run("archive", "set", "--to", archive, "--every", 1)
lost.run("feed", quotes_file(now - 900, 100, names("AB")))
lost.run("backup", "--to", folder())
lost.kill()
cluster = Cluster(net=1, restore=["--from", archive, "--read-only" if CONTROL else "--drill"])
cluster.market()
replacing = cluster.launch("replace", "gateways", "replace", "gateway-2", "127.0.1.9", "--wait", 20, "--cluster", cluster.file)
wait(lambda: "127.0.1.9" in cluster.file.read_text())
cluster.running["new"] = cluster.launch("new", "node", "--name", "gateway-2", "--cluster", cluster.file, "--data", cluster.dir / "new")
replacing.wait(30)
cluster.kill("gateway-2")
time.sleep(3)
history = cluster.ask("GET", "/v1/range")[0], cluster.ask("PUT", "/v1/books/alpha", {"positions": {"A0": 100}})[0]
for name in "gateway-1", "gateway-3", "new":  # One at a time, as in an upgrade.
    cluster.kill(name)
    cluster.running[name] = cluster.launch(name, "node", "--name", name.replace("new", "gateway-2"), "--cluster", cluster.file, "--data", cluster.dir / name)
    time.sleep(3)
time.sleep(5)
status = cluster.ask("GET", "/v1/latest")[0]
refusing = [name for name in [*cluster.nodes, "feed"] if "is a drill's" in cluster.log(name)]
print(cluster.run("status", check=False).said, cluster.log("feed")[-400:], sep="\n")
verdict(status != 200 or bool(refusing), f"`replace` exits {replacing.returncode}; history and a save get {history}; after a rolling restart of the gateways /v1/latest gets {status}; refusing: {refusing}")
