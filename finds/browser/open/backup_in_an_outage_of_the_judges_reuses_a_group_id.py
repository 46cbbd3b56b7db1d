"""After a restore, a view of the whole market gives a lost group's id to another group, if the backup was taken while results lagged.

Promise: G7: no group id is used again in a view, even after a restore.
Trigger: the judges are down at the backup, so it has sealed versions with no result. The lost end skips those, and gives the next id to a later
group. The restored log answers them, and gives that id to the group of their time, which keeps it from then on.
Cause: those seals have the old first_group_id, and only list views get the floor with their greeting (journal/group-id-floor.md, "Left",
assumes that the lost end answered the same windows).
With the argument "control" the judges have caught up before the backup.
"""
from core_rig import *
import shutil

NAMES = [f"{letter}{i}" for letter in "ABC" for i in range(5)]
prices, draw, together = dict.fromkeys(NAMES, 100.0), random.Random(1), ["A"]
c = Cluster("--gateways", 1, "--threshold", 0.9, "--window", 10)
c.must("PUT", "/v1/views/mine", {"symbols": NAMES})


def play(feed, line):
    try:
        feed.stdin.write("ts," + ",".join(NAMES) + "\n")
        while True:
            common = draw.gauss(0, 5e-4)
            for name in NAMES:
                prices[name] *= 1 + (draw.gauss(0, 1e-5) + common) * (name[0] == together[0])
            feed.stdin.write(f"{time.time():.3f}," + ",".join(f"{prices[name]:.4f}" for name in NAMES) + "\n")
            feed.stdin.flush()
            time.sleep(0.2)
    except OSError:
        pass


def start_feed(line):
    feed = c.launch("feed", "feed", "-", "--follow", "--line", line, "--cluster", c.file, stdin=subprocess.PIPE, text=True)
    background(play, feed, line)
    return feed


def ids(view):
    kept = c.get(f"/v1/range?view={view}")
    results = c.get(f"/v1/results?view={view}&from={max(kept['first'], kept['last'] - 119)}&to={kept['last']}")["results"]
    return {group["id"]: group["members"][0][0] for result in results for group in result["groups"]}


def shows(letter):
    wait(lambda: any(g["members"][0][0] == letter for g in c.ask("GET", "/v1/latest")[1].get("groups", [])))


feed = start_feed("one")
shows("A")
if not CONTROL:
    c.kill(*c.judges)
together[0] = "B"
time.sleep(12)
c.signal(signal.SIGSTOP, "gateway-1")
shutil.copytree(c.dir / "gateway-1", c.dir / "backup")
c.signal(signal.SIGCONT, "gateway-1")
together[0] = "C"
time.sleep(14)
if not CONTROL:
    c.start(*c.judges)
shows("C")
time.sleep(2)
before = {view: ids(view) for view in ("default", "mine")}
feed.kill()
c.kill(*c.running)
shutil.rmtree(c.dir / "gateway-1")
c.run("restore", "--from", c.dir / "backup", "--data", c.dir, "--take-over")
c.start(*c.nodes)
c.run("gateways", "found")
c.ready()
time.sleep(2)
together[0] = "B"
start_feed("one")
shows("B")
after = {view: ids(view) for view in before}
verdict(any(after[view].get(id, letter) != letter for view in before for id, letter in before[view].items()), f"before {before}; after {after}")
