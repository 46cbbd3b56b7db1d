"""A Kafka feed that 0.8.0 began chooses its fields from the LAST message at the upgrade, and the cursor now keeps that wrong choice for good.

Promise J3, and the changelog: "reads the same fields after a restart". 0.8.0 alone stores the same, so the fix misses the one restart that every user must make.
Trigger: trades with "price", of which some also have "mid"; the last one that 0.8.0 stored has it. Then the upgrade, and one more restart.
Cause: a cursor of 0.8.0 has no shape, so PartitionRelay::open passes none to go_on_from(), the lead-in's one message chooses, and take() saves that as the shape.
It could take the shape from the partition's oldest message, or stop at a message that has a usual price field but not the chosen one.
With "control" this program also makes the first run.
"""
from connectors_rig import *

OLD = os.environ.get("COMOVE_080", "/work/team/builds/0.8.0/comove")
cluster, kafka = Cluster(), MockKafka(1)
start_ms = int(time.time() - 60) * 1000
codes = []
for program, numbers in ((COMOVE if CONTROL else OLD, range(3)), (COMOVE, range(3, 7)), (COMOVE, range(7, 11))):
    kafka.write(0, [json.dumps({"ts": start_ms + 100 * n, "symbol": "APA", "price": 100 + n} | ({"mid": 100.5 + n} if n in (2, 5) else {}))
                    for n in numbers])
    feed = subprocess.Popen([program, "feed", kafka.url, "--cluster", cluster.file])
    within(3, lambda: feed.poll() is not None)
    feed.terminate()
    codes.append(feed.wait(30))
stored = [float(row.split(",")[2]) for row in cluster.run("export", "quotes").stdout.splitlines()[1:]]
verdict(stored != list(range(100, 111)) and not any(codes), f"the prices were 100 to 110; stored {stored}; exit codes {codes}")
