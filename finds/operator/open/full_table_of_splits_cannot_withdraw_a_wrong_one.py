"""Once the log has its 2 MiB of splits, a wrong split can be neither withdrawn nor corrected, though that takes no room. It then makes a false move.

Promise: F9 ("`1:1` withdraws"), where it meets the limit of spec/files.md ("A log keeps about 50,000 splits").
Trigger: a split is announced, history with many splits fills the table, and the announcement is withdrawn. Symbols are long here only to be quick.
Cause: Leader::take(Split) (gateway/leader_splits.cpp) refuses on is_full() even if `known` is there to be replaced. Nothing ever frees room, so this is for good.
With the argument "control" the history has a tenth of the splits.
"""
from operator_tools_rig import *

cluster, now, path = Cluster(), int(time.time()), folder() / "closes.csv"
cluster.run("split", "A0", "10:1", "--at", now + 5000)
with open(path, "w") as out:
    out.write("ts,symbol,price,split_ratio\n")
    for day in range(60):
        for i in range(40 if CONTROL else 400):
            out.write(f"{now - (90 - day) * 86400},{f'S{i}':x<60},{100 if day % 2 else 200},{'' if day == 0 else '2:1' if day % 2 else '1:2'}\n")
cluster.run("feed", path, "--prices", "traded", check=False)
done = cluster.run("split", "A0", "1:1", "--at", now + 5000, check=False)
verdict(done.returncode, f"withdrawing exits {done.returncode}: {done.said}")
