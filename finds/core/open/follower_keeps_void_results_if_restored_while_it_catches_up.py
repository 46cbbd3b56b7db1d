"""Python's `follow`, if it is catching up from history while the log is restored, keeps void results for good.

Promise: C4 (clients.md: "After a restore it yields Restored(after): forget the results after that version"), W9.
Trigger: `follow(after=..., position=...)` is some hundred versions behind, and has passed the backup's last version when the log is restored and fed again.
Cause: python/src/comove/follower.py checks for a restore only between the stream's messages, and _filled() reads page after page with no check. (`watch --position`, which runs
beside it here, hears the stream between pages, and passes.) The pages after the restore leave marks that stand, and "one that stands vouches for all before it".
With the argument "control" the followers are started again after the restore, from their positions, and they tell the right version.
"""
from firm_rig import *
import comove as client

cluster, backup = Cluster(), folder() / "copy"
began = int(time.time()) - 420


def produce(seed, until=None):
    """The seed stands for a mended source."""
    with client.Feed(cluster.file, line="a", history=True, every_version=True) as feed:
        second, is_live = int(feed.stored_cursor() or began) + 1, False
        while second != until:
            if second > time.time() and not is_live:
                is_live = feed.go_live() or True
            time.sleep(max(0, second + 0.1 - time.time()))
            draw = random.Random(f"{seed} {second}")
            common = draw.gauss(100, 0.1)
            feed.send_many([f"A{n}" for n in range(12)], [common + draw.gauss(0, 0.01) for _ in range(12)], times_ns=[second * 10**9 + 10**8] * 12, cursor=second)
            feed.heartbeat(second * 10**9 + 10**8)
            second += 1


def go_live(seed):
    threading.Thread(target=produce, args=(seed,), daemon=True).start()
    wait(lambda: cluster.ask("GET", "/v1/latest")[1].get("late") is False)


threading.excepthook = lambda _: None
produce(1, began + 60)
time.sleep(1)
cluster.signal(signal.SIGSTOP, "gateway-1")
shutil.copytree(cluster.dir / "gateway-1", backup)
cluster.signal(signal.SIGCONT, "gateway-1")
go_live(1)
records, told = {"follow": {}, "watch": {}}, {"follow": [], "watch": []}


def follow():
    for each in client.follow(cluster.file, after=began + 5, position=cluster.dir / "own.json"):
        yield {"after": each.after} if isinstance(each, client.Restored) else {"version": each.version, "digest": each.digest} if isinstance(each, client.Result) else {}


def watch():
    """Its reader is slow, so it waits for its pipe."""
    child = subprocess.Popen([COMOVE, "watch", "--json", "--after", str(began + 5), "--position", cluster.dir / "watch.json", "--cluster", cluster.file],
                             stdout=subprocess.PIPE, pipesize=4096, bufsize=0)
    try:
        yield from map(json.loads, child.stdout)
    finally:
        child.kill()


def read(until):
    for name, record in records.items():
        for message in followers[name]:
            if "after" in message:
                told[name].append(message["after"] - began)
                [record.pop(version) for version in list(record) if version > message["after"]]
            elif "digest" in message:
                record[message["version"]] = message["digest"]
                if message["version"] >= until:
                    break


followers = {"follow": follow(), "watch": watch()}
read(began + 100)
cluster.kill(*cluster.gateways)
for name in cluster.gateways:
    shutil.rmtree(cluster.dir / name)
kept = int(re.search(r"version (\d+)", cluster.run("restore", "--from", backup, "--data", cluster.dir, "--take-over", "--host", cluster.nodes["gateway-1"]["host"]).said)[1])
cluster.start(*cluster.gateways)
cluster.run("gateways", "found")
time.sleep(3)
go_live(2)
if CONTROL:
    [each.close() for each in followers.values()]
    followers = {"follow": follow(), "watch": watch()}
read(last := int(time.time()) + 3)
history = {each["version"]: each["digest"] for first in range(began, last + 1, 100) for each in cluster.must("GET", f"/v1/results?from={first}&to={first + 99}")["results"]}
wrong = {name: sum(history.get(version) != digest for version, digest in record.items() if version <= last) for name, record in records.items()}
verdict(any(wrong.values()), f"the backup ends at version +{kept - began}; Restored said {told}; void results that stay in the record: {wrong}")
