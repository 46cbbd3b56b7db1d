"""In a drill of the main log, the `archive set` that `gateways found` advises moves the real site's archive to the drill's place. Deleting the drill then deletes it.

Promise: W7 ("`--read-only` and `--drill` only read"; a drill "runs beside" the old cluster), W1.
Trigger: `restore --main --drill` with spare hosts for the main log. `restore` refuses a file that lacks the site, so its table stays as it is. Then
`archive set --to PLACE` with the drill's file. `archive off --forget` and `split` reach the real site alike.
Cause: a drill has the real cluster's id and tokens, and nothing but users/held_access.cpp reads Restore.is_drill. cli/archive.cpp, set(), changes each log of the
file without asking whether the site is linked to this main log.
With the argument "control" the drill gets no archive.
"""
from operator_tools_rig import *

cluster, now, backup, spare = Cluster(), int(time.time()), folder(), folder()
add_site(cluster)
cluster.run("archive", "set", "--to", (real := folder()), "--to", folder(), "--every", 1)
cluster.run("feed", quotes_file(now - 4000, 100, names("T")), "--line", "tokyo")
cluster.run("backup", "--to", backup)
file = spare / "cluster.toml"
file.write_text(re.sub(r"127\.0\.0\.([234])", r"127.0.1.\1", cluster.file.read_text()))
comove("restore", "--from", backup, "--main", "--drill", "--data", spare, "--cluster", file)
for name in cluster.gateways:
    cluster.launch("drill", "node", "--name", name, "--cluster", file, "--data", spare / name)
print(comove("gateways", "found", "--cluster", file).said)
if not CONTROL:
    comove("archive", "set", "--to", folder(), "--to", folder(), "--cluster", file, check=False)
cluster.run("feed", quotes_file(now - 3000, 100, names("T")), "--line", "tokyo")
time.sleep(6)
shown = last(cluster.run("archive", "show").said)
checked = comove("archive", "verify", "--from", real, check=False)
verdict(str(real) not in shown, f"the real site {'still uses' if str(real) in shown else 'has left'} the real archive, whose `verify` exits {checked.returncode} with the main log and the site up to "
        f"{re.findall(r'up to version (.{10})', checked.said)}")
