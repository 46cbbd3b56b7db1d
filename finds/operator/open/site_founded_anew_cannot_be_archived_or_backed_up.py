"""Once a site has been founded anew, as the manual says after the loss of its disks, `archive set` refuses the cluster's own places, and every `backup` fails half done.
A restore from the archive then exits 0 with the site's former log, which lacks all that the site has acknowledged since.

Promise: W1 (uploads "for all logs"), W4; docs/archive.md ("Run it again ... after adding a site"); docs/sites.md ("accept the loss with `comove retire site.NAME`").
Trigger: a site's gateways start empty and are founded, or a removed site is added again under its name.
Cause: Mover (cli/archive.cpp) finds the former log's points in `site-NAME`, and the folder's name cannot differ, so the only way on is to move the whole cluster's
archive and backup. The new site's plan then starts from first_state(), so it also lacks --days. cli/restore.cpp does not compare the site's origin with the one
that the main log's checkpoint has for it.
With the argument "control" the site keeps its disk.
"""
from operator_tools_rig import *

cluster, now, places = Cluster(), int(time.time()), ("--to", (archive := folder()), "--to", folder())
add_site(cluster)
cluster.run("archive", "set", *places, "--every", 1)
cluster.run("feed", quotes_file(now - 4000, 100, names("T")), "--line", "tokyo")
cluster.run("backup", "--to", folder())
cluster.kill("tokyo")
if not CONTROL:
    shutil.rmtree(cluster.dir / "tokyo")
cluster.running["tokyo"] = cluster.launch("tokyo", "node", "--cluster", cluster.file, "--name", "tokyo-gateway-1", "--data", cluster.dir / "tokyo")
cluster.run("gateways", "found", "--site", "tokyo")
cluster.run("retire", "site.tokyo")
cluster.run("feed", quotes_file(now - 3000, 100, names("T")), "--line", "tokyo")
status = cluster.run("status", "--expect", "ready", "--wait", 20, check=False)
again = cluster.run("archive", "set", *places, check=False)
backup = cluster.run("backup", "--to", folder(), check=False)
time.sleep(4)
cluster.kill()
restored = cluster.run("restore", "--from", archive, "--take-over", "--data", folder(), check=False)
reach = re.findall(r"up to version (\d+)", restored.said)
verdict(again.returncode or backup.returncode, f"`status` exits {status.returncode}, `archive set` {again.returncode} ({last(again.said)[-60:]}), `backup` {backup.returncode}, "
        f"and `restore` {restored.returncode}, with the main log and the site up to {reach}")
