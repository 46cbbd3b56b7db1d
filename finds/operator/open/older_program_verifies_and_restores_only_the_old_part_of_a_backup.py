"""The former release's `verify` passes a damaged backup, and its `restore` goes back to before the upgrade with no word of the later data that it leaves out.

Promise: W5 ("`verify` reads every object ... names any that is missing or damaged, and then exits with 1"), W6, P2 (an older release stops with an error).
Trigger: a backup that spans `upgrade finish`, and a backup host or a spare machine that still has the former package. Needs `comove_next` beside the program.
Cause: first_sound (log/archive/restore_point.cpp) passes over each point of a newer format without setting `passed_over`, and takes `restore-format-7`.
That suits a restore that is meant to go back, but `verify` uses it too, and `restore` neither says so nor asks for --accept-loss.
With the argument "control" the newer program does both.
"""
import firm_rig
from operator_tools_rig import *

OLD, NEW = COMOVE, COMOVE + "_next"
cluster, now, backup = Cluster(), int(time.time()), folder()
cluster.run("archive", "set", "--to", folder(), "--to", folder(), "--every", 1)
cluster.run("feed", quotes_file(now - 4000, 50, names("AB")))
cluster.run("backup", "--to", backup)
firm_rig.COMOVE = NEW
cluster.kill()
cluster.start(*cluster.nodes)
cluster.ready()
cluster.run("upgrade", "finish")
before = set(backup.rglob("*.entries"))
cluster.run("feed", quotes_file(now - 3000, 200, names("AB")))
cluster.run("backup", "--to", backup)
cluster.kill()
max(set(backup.rglob("*.entries")) - before, key=lambda path: path.stat().st_size).unlink()
firm_rig.COMOVE = NEW if CONTROL else OLD
checked = comove("archive", "verify", "--from", backup, check=False)
restored = cluster.run("restore", "--from", backup, "--read-only", "--data", folder(), check=False)
verdict(checked.returncode == 0, f"with an object missing, `verify` exits {checked.returncode}; the backup reaches version {now - 2800}, and `restore` exits "
        f"{restored.returncode}: {restored.said[:70]}")
