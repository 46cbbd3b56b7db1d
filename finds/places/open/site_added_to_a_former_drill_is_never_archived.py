"""A cluster that began as a drill, got its own archive and is kept, can never archive a site that is added to it, or founded anew. `archive set` and `backup` leave the site out with exit 0 and a
warning, though it is linked to this very main log and its quotes count there. That archive and backup then fail `verify` and a whole `restore`. 0.8.0 archives the site.

Promise: docs/archive.md (`archive set` "covers the main log and every site"; a backup "has all that was acknowledged"); the changelog's "No command leaves out a live site".
Trigger: `restore --drill`, `archive set --to`, `sites add`.
Cause: live_logs (cli/logs.cpp) drops each site that is no drill from a drill's commands. It does not ask which main log the site is linked to, and nothing ends a drill's mark.
With the argument "control" the cluster is restored with --read-only.
"""
from operator_tools_rig import *

lost, now, archive, backup = Cluster(), int(time.time()), folder(), folder()
lost.run("archive", "set", "--to", archive, "--every", 1)
lost.run("feed", quotes_file(now - 900, 100, names("AB")))
lost.run("backup", "--to", folder())
lost.kill()
cluster, places = Cluster(net=1, restore=["--from", archive, "--read-only" if CONTROL else "--drill"]), ("--to", folder(), "--to", folder())
cluster.run("archive", "set", *places)
add_site(cluster, host="127.0.1.9")
cluster.run("feed", quotes_file(now - 700, 50, names("T")), "--line", "tokyo")
again, saved = cluster.run("archive", "set", *places, check=False), cluster.run("backup", "--to", backup, check=False)
checked = comove("archive", "verify", "--from", backup, check=False)
verdict(not (backup / "site-tokyo").exists(), f"`archive set` exits {again.returncode}, `backup` {saved.returncode}, and its `verify` {checked.returncode}: {last(checked.said)}")
