"""The SAME command, run again after the upgrade, stores a Spark file a second time, nine hours later, with exit 0.

Promise F7. 0.8.0 stored it once, at wrong times; 52f1d3fe mends the times and so causes the second copy. The changelog has no step for it.
Trigger: INT96 times, --zone of a market east of UTC, and a file that spans less than the offset.
Cause: a bookmark of 0.8.0 has no first row, and refuse_if_moved() tries only own->offset, which is 0 for times that are now instants. It could try --zone's offset too.
With "control" this program makes both runs. A refusal passes.
"""
from files_rig import *

OLD = os.environ.get("COMOVE_080", "/work/team/builds/0.8.0/comove")
pq.write_table(pa.Table.from_pandas(ticks(900)), "day.parquet", flavor="spark")
with cluster() as there:
    words = ["feed", "day.parquet", "--zone", "Asia/Tokyo", *there]
    subprocess.run([PROGRAM if CONTROL else OLD, *words], check=True)
    done = run(*words)
    stored = must("export", "quotes", *there)
verdict(len(stored) != 900, f"the file has 900 rows; the second run exits with {done.returncode}, and the log has {len(stored)}")
