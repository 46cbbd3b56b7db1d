"""A drill on the machine of a dead or replaced gateway still takes the real producers' quotes, if the drill's file calls that machine by its name and the real file by its IP address.
So it does if it has two machines that replaced gateways have left free, and a producer has the old file (argument "two"). The quotes are acknowledged, and not in the real log.

Promise: G1, W7; the changelog's "A drill takes no real quotes"; docs/machines.md ("an old [cluster file] works"). 0.8.0 has it too: the fix is incomplete.
Trigger: gateway-1 at 127.0.0.1 is dead. `restore --drill` with a file that has a gateway at `localhost`.
Cause: is_unmeant_drill (runtime/gateway_dialers.cpp; _refuse_drill in Python) passes any drill whose roster lacks the dialed text, as for a forwarded port, and any whose seats are most of the
caller's file. It guesses from addresses what only the caller's file could say (a drill's file could carry a mark). A caller that hears both the drill and a leader of its parent could also keep to the parent.
With the argument "control" the drill is on other machines.
"""
import firm_rig
from operator_tools_rig import *

TWO = "two" in sys.argv[2:]
cluster, spare = Cluster(edit=lambda text: text.replace("127.0.0.4", "127.0.0.1")), folder()
cluster.market("AB", 6)
shutil.copy(cluster.file, (old := cluster.dir / "old.toml"))
cluster.kill("gateway-2")
shutil.copytree(cluster.dir / "gateway-2", spare / "backup")
cluster.start("gateway-2")
cluster.run("status", "--wait", 30, "--expect", "ready")
for name, host in (("gateway-1", "127.0.0.8"), ("gateway-2", "127.0.0.9")) if TWO else ():
    replacing = cluster.launch("replace", "gateways", "replace", name, host, "--cluster", cluster.file)
    wait(lambda: host in cluster.file.read_text())
    cluster.launch("new", "node", "--name", name, "--cluster", cluster.file, "--data", cluster.dir / f"new-{name}")
    assert replacing.wait(60) == 0
cluster.kill(*cluster.gateways[:1 + TWO])

text, file = old.read_text().replace("127.0.0.", "127.0.1."), spare / "cluster.toml"
assert 'hosts = ["127.0.1.1", "127.0.1.2"' in text
hosts = ("127.0.1.1", "127.0.1.2") if CONTROL else ("127.0.0.1", "127.0.0.2") if TWO else ("localhost", "127.0.1.2")
file.write_text(text.replace('hosts = ["127.0.1.1", "127.0.1.2"', 'hosts = ["%s", "%s"' % hosts, 1))
comove("restore", "--from", spare / "backup", "--drill", "--data", spare, "--host", hosts[0], "--cluster", file)
for name in cluster.gateways:
    cluster.launch("drill", "node", "--name", name, "--cluster", file, "--data", spare / name)
comove("gateways", "found", "--cluster", file, "--wait", 30)
time.sleep(3)

acknowledged = set()
for run in range(12):
    done = subprocess.run([COMOVE, "feed", "-", "--follow", "--line", f"line{run}", "--cluster", old], capture_output=True, text=True, timeout=150,
                          input=f"ts,symbol,bid,ask\n{time.time():.3f},REAL{run},1,1.01\n")
    if done.returncode == 0:
        acknowledged.add(f"REAL{run}")
for child in firm_rig._children:
    if str(file) in child.args:
        child.kill()  # The drill is over.
stored = set(re.findall(r"REAL\d+", cluster.run("export", "quotes").stdout))
verdict(acknowledged - stored, f"of {len(acknowledged)} acknowledged quotes, {len(acknowledged - stored)} are not in the real log")
