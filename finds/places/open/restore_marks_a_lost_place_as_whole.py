"""One of two places is lost, and its folder is empty again. `restore --take-over --accept-loss` from the gateways' folders writes `owner` into it. The gateways then take it for a whole copy, and save
restore points there. `status` and `archive show` say nothing, and the manual's `archive set` with both places copies nothing. Only the scrub fills it, at 2 to 8 uploads a turn.

Promise: docs/archive.md ("Each place has a whole copy"; "Is lost, beside another: run `archive set` with the other and an empty place").
Trigger: a restore from folders while the second place is empty. The refusal of `gateways found` now leads there.
Cause: fence() in cli/restore.cpp takes over a place that look_at() found without a restore point, and Upload::claim_place takes an `owner` for proof that the place is the right one.
With the argument "control" the place is emptied only after the restore.
"""
from operator_tools_rig import *

cluster, now, first, second, old = Cluster(), int(time.time()), folder(), folder(), folder()
places = ("--to", first, "--to", second)
cluster.run("archive", "set", *places, "--every", 1)
cluster.run("feed", quotes_file(now - 900, 100, names("AB")))
wait(lambda: len(list(first.rglob("*.entries"))) >= 45, 70)
cluster.run("archive", "set", "--every", 30)
time.sleep(2)
cluster.kill(*cluster.gateways)
for name in cluster.gateways:
    shutil.move(cluster.dir / name, old)
if not CONTROL:
    shutil.rmtree(second / "main")
print(cluster.run("restore", "--from", *old.iterdir(), "--take-over", "--accept-loss", "--data", cluster.dir).said)
if CONTROL:
    shutil.rmtree(second / "main")
cluster.start(*cluster.gateways)
cluster.run("gateways", "found")
within(45, lambda: (second / "main/newest").exists() or "has missed" in cluster.run("archive", "show").said)
time.sleep(2)
told = cluster.run("archive", "show").said + "".join(re.findall("archive: .*", cluster.run("status", check=False).said))
print(told)
cluster.run("archive", "set", *places)
time.sleep(5)
whole = {path.name for path in first.rglob("*.entries")}
lacking = whole - {path.name for path in second.rglob("*.entries")}
verdict(len(lacking) > 1, f"after `archive set` the second place lacks {len(lacking)} of {len(whole)} uploads; `archive show` and `status` {'told' if 'missed' in told or 'archive: ' in told else 'did not tell'} of it; "
        f"`verify` exits {comove('archive', 'verify', '--from', second, check=False).returncode}")
