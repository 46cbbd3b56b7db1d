"""A site alone is restored from a backup with --take-over, or from a folder with --read-only (argument "read-only"). Its part of the cluster's archive then stands still, and `archive set` refuses to bring it back.
`verify` passes that archive, and `restore` from it exits 0 with the site's former log, which lacks all that the site has acknowledged since. Only the time in its line shows that.

Promise: W1, W4; docs/archive.md ("about [--every seconds of] data goes"). 0.8.0 has it too. It is the case of `site_founded_anew...` with a restored log.
Trigger: `restore --site tokyo` from anything but the archive itself, and later a loss of all machines.
Cause: is_replaced (gateway/restore.cpp) and succeed_former_log (cli/archive.cpp) compare origins, which a restored log keeps. Nothing compares how far the main log has heard the site with the site's point.
With the argument "control" the site is restored from the archive.
"""
from operator_tools_rig import *

cluster, now, backup, places = Cluster(), int(time.time()), folder(), ("--to", (archive := folder()), "--to", folder())
add_site(cluster)
cluster.run("archive", "set", *places, "--every", 1)
cluster.run("feed", quotes_file(now - 900, 100, names("T")), "--line", "tokyo")
cluster.run("backup", "--to", backup)
cluster.kill("tokyo")
shutil.move(cluster.dir / "tokyo", (old := folder() / "tokyo"))
how = (archive, "--take-over") if CONTROL else (old, "--read-only") if "read-only" in sys.argv[2:] else (backup, "--take-over")
cluster.run("restore", "--site", "tokyo", "--from", *how, "--data", cluster.dir)
cluster.running["tokyo"] = cluster.launch("tokyo", "node", "--cluster", cluster.file, "--name", "tokyo-gateway-1", "--data", cluster.dir / "tokyo-gateway-1")
cluster.run("gateways", "found")
again = cluster.run("archive", "set", *places, check=False)
cluster.run("feed", quotes_file(now - 700, 100, names("T")), "--line", "tokyo", "--after", "stored")
time.sleep(6)
cluster.kill()
checked = comove("archive", "verify", "--from", archive, check=False)
restored = cluster.run("restore", "--from", archive, "--take-over", "--data", folder(), check=False)
reach = re.findall(r"up to version (\d+)", restored.said)
verdict(restored.returncode == 0 and int(reach[1]) < now - 650, f"`archive set` exits {again.returncode}, `verify` {checked.returncode}, and `restore` {restored.returncode}, with the main log and the site up to {reach}")
