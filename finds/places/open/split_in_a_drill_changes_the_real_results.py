"""In a drill of the main log, `comove split` with the drill's file also goes to the real site. Real results and exports then have a split that never happened.
`retire LINE` and a trial `feed` of a site's line reach the real site too.

Promise: W7; spec/log.md ("commands for such a main log leave other sites alone"); the changelog's "A drill ... feeds no real main log". 0.8.0 has it too: the fix is incomplete.
Trigger: `restore --main --drill`, with the site still in the drill's file, as `archive` and `export quotes` demand. Then `split`.
Cause: only the callers of live_logs (cli/logs.cpp) ask whether the main log is a drill. `split`, `retire` and producers go to every site of the file.
With the argument "control" the drill gets no split.
"""
from operator_tools_rig import *

cluster, now, backup, spare = Cluster(), int(time.time()), folder(), folder()
add_site(cluster)
cluster.run("archive", "set", "--to", folder(), "--to", folder(), "--every", 1)
rows = quotes_file(now - 900, 200, names("TU")).read_text().splitlines(keepends=True)
(spare / "early.csv").write_text("".join(rows[:1201]))
(spare / "late.csv").write_text("".join(rows[:1] + rows[1201:]))
cluster.run("feed", spare / "early.csv", "--line", "tokyo")
cluster.run("backup", "--to", backup)
file = spare / "cluster.toml"
file.write_text(re.sub(r"127\.0\.0\.([234])", r"127.0.1.\1", cluster.file.read_text()))
comove("restore", "--from", backup, "--main", "--drill", "--data", spare, "--cluster", file)
for name in cluster.gateways:
    cluster.launch("drill", "node", "--name", name, "--cluster", file, "--data", spare / name)
comove("gateways", "found", "--cluster", file)
if not CONTROL:
    print(comove("split", "T0", "2:1", "--at", now - 720, "--cluster", file, check=False).said)
cluster.run("feed", spare / "late.csv", "--line", "tokyo", "--after", "stored")
time.sleep(2)
members = [name for group in cluster.must("GET", f"/v1/results?from={now - 710}")["results"][0]["groups"] for name in group["members"]]
is_exported = "2:1" in cluster.run("export", "quotes").stdout
verdict(is_exported or "T0" not in members, f"the real export {'has' if is_exported else 'lacks'} the drill's split, and T0 {'is in' if 'T0' in members else 'has left'} its real group")
