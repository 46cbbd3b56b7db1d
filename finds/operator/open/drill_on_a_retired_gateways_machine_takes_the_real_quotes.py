"""A drill on the machine that a replaced gateway has left free takes the real producers' quotes. Those quotes are acknowledged, and not in the real log.

Promise: B1, G1; W7 (a drill "runs beside" the old cluster, and only reads); Z4 (docs/machines.md: "Hand out the new cluster file when it suits you: an old one works").
Trigger: `gateways replace gateway-1 NEW`, and the old one is stopped. Later `restore --drill` from a folder, with one of the drill's gateways on that spare machine.
Producers and nodes still have the old file. If gateway-1 is only dead and not replaced, the present file does no better, and all 12 were lost (argument "dead").
Cause: a drill keeps the cluster's id and tokens, and its LogTag (Gateway::log_tag) names the real log as an ancestor with no mark of a drill. So callers take it for the
log's successor (foundation/runtime/gateway_dialers.cpp). Restore.is_drill is read only in users/held_access.cpp.
With the argument "control" the drill is on other machines.
"""
import firm_rig
from operator_tools_rig import *

cluster, spare = Cluster(), folder()
cluster.market("AB", 6)
old_file, retired = cluster.dir / "old.toml", cluster.nodes["gateway-1"]["host"]
shutil.copy(cluster.file, old_file)
cluster.kill("gateway-2")
shutil.copytree(cluster.dir / "gateway-2", spare / "backup")
cluster.start("gateway-2")
cluster.run("status", "--wait", 30, "--expect", "ready")
if "dead" not in sys.argv[2:]:
    replacing = cluster.launch("replace", "gateways", "replace", "gateway-1", "127.0.0.9", "--cluster", cluster.file)
    wait(lambda: "127.0.0.9" in cluster.file.read_text())
    cluster.launch("new", "node", "--name", "gateway-1", "--cluster", cluster.file, "--data", cluster.dir / "new")
    assert replacing.wait(60) == 0
cluster.kill("gateway-1")

text, file = old_file.read_text().replace("127.0.0.", "127.0.1."), spare / "cluster.toml"
file.write_text(text if CONTROL else text.replace(f'hosts = ["{retired.replace("127.0.0.", "127.0.1.")}"', f'hosts = ["{retired}"', 1))
comove("restore", "--from", spare / "backup", "--drill", "--data", spare, "--cluster", file)
for name in cluster.gateways:
    cluster.launch("drill", "node", "--name", name, "--cluster", file, "--data", spare / name)
comove("gateways", "found", "--cluster", file, "--wait", 30)
time.sleep(3)

acknowledged = set()
for run in range(12):
    done = subprocess.run([COMOVE, "feed", "-", "--follow", "--line", f"line{run}", "--cluster", old_file], capture_output=True, text=True, timeout=150,
                          input=f"ts,symbol,bid,ask\n{time.time():.3f},REAL{run},1,1.01\n")
    if done.returncode == 0:
        acknowledged.add(f"REAL{run}")
time.sleep(3)
screens = [cluster.ask("GET", "/v1/latest", at=at)[0] for at in (1, 2)]
for child in firm_rig._children:
    if str(file) in child.args:
        child.kill()  # The drill is over.
stored = set(re.findall(r"REAL\d+", cluster.run("export", "quotes").stdout))
verdict(acknowledged - stored, f"of {len(acknowledged)} acknowledged quotes, {len(acknowledged - stored)} are not in the real log; the real publishers answered {screens}")
