"""What happens to the firm. Each story takes the world and its people."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time

from faults.firm.market import CRASH_EVERY, SYMBOLS
from faults.firm.people import People
from faults.firm.world import ZONES, World
from support.cluster import BINARY, NEXT_BINARY, comove


def crash(world, people):
    """Each zone is lost as a market crash begins, and returns on its own, old or empty disks."""
    for zone, disks in zip(people.draw.sample(ZONES, 3), ("own", "old", "empty")):
        machines = world.zone(zone)
        world.copy_disks(machines)
        time.sleep(3)
        time.sleep((people.market.first - 0.05 - time.time()) % CRASH_EVERY)
        world.say(f"{zone} is lost in a crash, and returns on {disks} disks")
        with world.lost(machines):
            time.sleep(15)
            if disks != "own":
                world.replace_disks(machines, by_copy=disks == "old")
        world.ready()


def _export_as(world, guest, file, machine):
    """From a machine in the zone that is cut off, whose gateways alone it can reach."""
    asked, export = time.time(), machine.launch("export", "quotes", "--symbols", "S000",
                                                "--cluster", file)
    world.note("guest", user=guest, host=machine.host, path="export", asked=asked,
               status=401 if export.wait(120) else 200)


def revoke(world, people):
    """Users lose their access while a zone is cut off, paused, or back on disks from before."""
    for zone, how in zip(people.draw.sample(ZONES, 3), ("token", "user", "unshared")):
        machines, guest = world.zone(zone), f"cut-{zone}"
        file = people.invite(guest, 40)
        time.sleep(4)
        world.copy_disks(machines)
        world.say(f"{zone} is cut off, and {guest} is dismissed: {how}")
        with world.cut(machines):
            people.dismiss(guest, how)
            time.sleep(2)
            if how != "unshared":
                people.spawn(_export_as, world, guest, file, machines[0])
            time.sleep(4)
            world.stop(machines)
            world.replace_disks(machines, by_copy=True)
            world.start(machines)
            time.sleep(5)
        world.ready()
    people.invite("paused")
    time.sleep(4)
    machines = world.zone(world.leader().zone)
    world.say("the leader's zone is paused")
    with _holding(world):
        world.send(machines, signal.SIGSTOP)
        people.dismiss("paused", "token")
        time.sleep(4)
        world.send(machines, signal.SIGCONT)
    world.ready()


@contextlib.contextmanager
def _holding(world):
    """Meanwhile a message may be held up between a publisher and a bare screen."""
    start = time.time()
    yield
    world.note("held", start=start)


def upgrade(world, people):
    """A rolling upgrade, with a machine taken back, and the leader's zone lost at the finish."""
    def install(machine, binary, how):
        world.say(f"{machine.host} gets {binary.name}")
        world.stop([machine], how)
        time.sleep(people.draw.uniform(0, 3))
        machine.binary = binary
        world.start([machine])
        world.ready()

    people.invite("guest")
    for machine in world.machines[:3]:
        install(machine, NEXT_BINARY, signal.SIGTERM)
    people.dismiss("guest", "user")
    _add_the_spare(world)
    for machine in world.machines[3:6]:
        install(machine, NEXT_BINARY, signal.SIGTERM)
    world.binary = NEXT_BINARY
    if world.command("upgrade", "finish").returncode == 0:
        world.note("trouble", text="finished while an added machine ran the older release")
    leader = world.leader()
    install(leader, BINARY, signal.SIGKILL)
    install(leader, NEXT_BINARY, signal.SIGTERM)
    install(world.spare, NEXT_BINARY, signal.SIGTERM)
    machines = world.zone(world.leader().zone)
    world.copy_disks(machines)
    world.ready()
    world.must("upgrade", "finish")
    with world.lost(machines):
        time.sleep(6)
        world.replace_disks(machines, by_copy=True)
    world.ready()


def _add_the_spare(world):
    world.must("machines", "add", world.spare.host, "--zone", world.spare.zone)
    world.machines.append(world.spare)
    world.start([world.spare])
    time.sleep(3)
    world.ready()


def machines(world, people):
    """One is added, each judge's is drained in turn, and a zone stays away for substitutes."""
    world.must("machines", "patience", 5)
    judges = [world.machine(node["host"]) for node in world.nodes("judge")]
    _add_the_spare(world)
    for machine in dict.fromkeys([world.machine(world.publishers[0]), *judges]):
        world.must("machines", "drain", machine.host, "--wait", 60)
        with world.lost([machine]):
            time.sleep(4)
        world.must("machines", "add", machine.host, "--zone", machine.zone)
        time.sleep(2)
        world.ready()
    world.say("the leader's zone stays away")
    with world.lost(world.zone(world.leader().zone)):
        time.sleep(15)
        world.say(world.command("machines", "list").stdout)
        for node in world.nodes():
            if node["role"] in ("judge", "correlator") and node["pid"] and "." not in node["name"]:
                world.say(f"{node['name']} is killed")
                os.kill(node["pid"], signal.SIGKILL)
                time.sleep(4)
    time.sleep(10)
    world.ready()


def restore(world, people):
    """The main log is put back to a gateway's folder, while the other nodes run on."""
    people.invite("guest")
    time.sleep(3)
    people.dismiss("guest", "token")
    for _ in range(2):
        time.sleep(10)
        gateways = [node for node in world.nodes("gateway") if not node["site"]]
        folders = [world.machine(node["host"]).disk / "data" / node["name"] for node in gateways]
        machine, backup = world.machine(gateways[1]["host"]), world.spare.disk / "backup"
        kept = time.time() - 1
        world.stop([machine], signal.SIGTERM)
        shutil.copytree(folders[1], backup)
        world.start([machine])
        world.ready()
        time.sleep(15)
        with world.without(node for node in world.nodes("gateway") if not node["site"]):
            world.note("restoring", kept=kept)
            for folder in folders:
                shutil.rmtree(folder)
            shutil.move(backup, folders[1])
        world.must("gateways", "found", "--wait", 60)
        world.must("tokens", "reinstate", "--all")
        world.note("restored")
        world.ready()
        time.sleep(35)


def blackout(world, people):
    """All gateways, all judges, all publishers or all machines go at once."""
    for role in people.draw.sample(["gateway", "gateway", "gateway", "judge", "publisher", ""], 6):
        world.say(f"every {role or 'machine'} is killed")
        with world.without(world.nodes(role)) if role else world.lost(world.machines):
            time.sleep(people.draw.uniform(0, 8))
        time.sleep(1)
        world.ready()
        time.sleep(10)


def restarts(world, people):
    """Again and again, all gateways are killed just after a user has been dismissed."""
    for number in range(12):
        people.invite(f"guest{number}", 14)
        time.sleep(2)
        gateways = world.nodes("gateway")
        people.dismiss(f"guest{number}", people.draw.choice(["token", "user", "unshared"]))
        with world.without(gateways):
            time.sleep(people.draw.choice([0, 0, 3]))
        time.sleep(3)
        world.ready()


def _fill_segments(world):
    """With quotes that move no price, since their spreads are too wide."""
    ballast = world.spare.disk / "ballast.csv"
    now = time.time_ns()
    with ballast.open("w") as file:
        print(f"ts,symbol,bid,ask\n{now},BALLAST,1,1", file=file)
        for _ in range(1_000_000):
            bits = int.from_bytes(os.urandom(14), "big")
            print(f"{now},BALLAST,1{bits % 10**7:07}.{bits // 10**7 % 10**9:09},"
                  f"9{bits // 10**16 % 10**7:07}.{bits // 10**23 % 10**9:09}", file=file)
    text = ballast.read_text()
    for _ in range(6):
        later = time.time_ns()
        ballast.write_text(text.replace(str(now), str(later)))
        done = world.command("feed", ballast, "--line", f"ballast-{later}", "--skip-bad-rows")
    world.say(done.stdout + done.stderr[-200:])


def _replace_each_zone(world):
    for zone in ZONES:
        world.say(f"{zone} returns on empty disks")
        with world.lost(world.zone(zone)):
            time.sleep(3)
            world.replace_disks(world.zone(zone))
        world.ready()
        time.sleep(3)


def retention(world, people):
    """Old segments go, and then every disk is replaced."""
    people.invite("guest")
    time.sleep(3)
    people.dismiss("guest", "token")
    for _ in range(3):
        _fill_segments(world)
    time.sleep(90)
    files = [path.name for path in world.leader().disk.glob("data/gateway-*/*")]
    world.say(" ".join(files))
    assert not any(re.match(r"segment-0*1\.", name) for name in files), "nothing was deleted"
    _replace_each_zone(world)
    with world.lost(world.machines):
        pass
    world.ready()


def _restore_from(world, place, use, kept):
    with world.lost(world.machines):
        world.note("restoring", kept=kept)
        world.replace_disks(world.machines)
        firsts = {node["host"] for node in world.layout if node["name"].endswith("gateway-1")}
        for host in firsts:
            world.must("restore", "--from", place, "--data", world.machine(host).disk / "data",
                       "--host", host, use)
    world.must("gateways", "found", "--wait", 60)
    world.must("tokens", "reinstate", "--all")
    world.note("restored")
    world.ready()


def archive(world, people):
    """The store fails, zones are lost, and all comes back from the archive, then from a backup."""
    store, backup = world.spare.disk / "store", world.spare.disk / "backup"
    store.mkdir()
    backup.mkdir()
    people.invite("guest")
    world.must("archive", "set", "--to", store, "--every", 2, "--local-hours", 0)
    time.sleep(5)
    people.dismiss("guest", "token")
    world.say("the store is away, and the leader's zone is lost")
    machines = world.zone(world.leader().zone)
    store.rename(store.with_name("away"))
    with world.lost(machines):
        time.sleep(6)
        store.with_name("away").rename(store)
        world.replace_disks(machines)
        time.sleep(6)
    world.ready()
    time.sleep(20)
    world.must("archive", "show")
    _restore_from(world, store, "--take-over", time.time() - 10)
    time.sleep(25)
    _replace_each_zone(world)
    kept = time.time()
    world.must("backup", "--to", backup)
    time.sleep(8)
    _restore_from(world, backup, "--take-over", kept)
    shutil.rmtree(store)
    time.sleep(35)


def outage(world, people):
    """After a restore the past is only in the store, which is then away while nodes restart."""
    store = world.spare.disk / "store"
    store.mkdir()
    world.must("archive", "set", "--to", store, "--every", 2, "--local-hours", 0)
    time.sleep(30)
    _restore_from(world, store, "--take-over", time.time() - 10)
    time.sleep(people.draw.choice([3, 30]))
    world.say("the store is away, and all machines restart")
    store.rename(store.with_name("away"))
    if people.draw.random() < 0.5:
        world.say("its mount point is left")
        store.mkdir()
    with world.lost(world.machines):
        pass
    time.sleep(20)
    shutil.rmtree(store, ignore_errors=True)
    store.with_name("away").rename(store)
    world.ready()
    time.sleep(30)
    comove("archive", "verify", "--from", store)


def relocation(world, people):
    """The archive is moved while the leader's zone is lost, and the old place is then deleted."""
    old, new = world.spare.disk / "store", world.spare.disk / "new"
    old.mkdir()
    new.mkdir()
    world.must("archive", "set", "--to", old, "--every", 2, "--local-hours", 0)
    restore(world, people)
    _restore_from(world, old, "--read-only", time.time() - 10)
    time.sleep(10)
    with world.lost(world.zone(world.leader().zone)):
        time.sleep(2)
        world.must("archive", "set", "--to", new)
    time.sleep(5)
    shutil.rmtree(old)
    world.ready()
    time.sleep(30)
    _restore_from(world, new, "--take-over", time.time() - 10)
    time.sleep(10)


def latecomer(world, people):
    """A view's earlier list stays private when it is shared, by every request and command."""
    file, view = world.mint("guest", "read,export"), {"threshold": 0.5, "window": 40}
    people.write("views/secret", view | {"symbols": SYMBOLS[:30]})
    time.sleep(25)
    early, named = int(time.time()) - 3, "view=secret@user:ann"
    span = f"from={early - 20}&to={early + 8}"
    group = world.ask("ann", world.publishers[0], f"/v1/results/{early}?{named}")[1]["groups"][0]
    paths = [f"/v1/{path}{named}" for path in (
        f"results/{early}?", f"results/{early}?or_earlier=true&", f"results?{span}&",
        f"results/{early - 99}?or_later=true&", f"events?{span}&", f"events?symbol=S000&{span}&",
        f"results/{early}/groups/{group['id']}?", f"results/{early}/followers?",
        f"related?group={group['id']}&version={early}&", "groups?symbol=S000&",
        f"groups?symbol=S000&{span}&")]
    people.write("views/secret", view | {"symbols": SYMBOLS[120:150]})
    time.sleep(2)
    people.write("views/secret", view | {"symbols": SYMBOLS[120:150], "shares": ["user:guest"]})
    time.sleep(5)

    def note(path, text):
        is_leak = re.search(r'S0[0-2][1-9]|"spells": \[\{', text)
        world.note("pried", path=path, status=200 if is_leak else 404)

    for host, path in itertools.product(world.publishers, paths):
        world.ask("ann", host, path)  # So that the publisher has the answer at hand.
        note(path, json.dumps(world.ask("guest", host, path)[1]))
    for words in (["export", "results"], ["export", "events"], ["replay", "--to", early],
                  ["export", "graph", "--version", early],
                  ["export", "correlations", "--version", early],
                  ["watch", "--json", "--fill", "--after", early - 9, "--count", 2]):
        done = world.command(*words, "--view", "secret@user:ann", file=file)
        world.say(f"{words}: {done.returncode} {done.stderr[-200:]}")
        note(str(words), done.stdout + done.stderr)


def drill(world, people):
    """The archive is restored read-only on the spare machine, while the firm goes on."""
    spare = world.spare
    store, file, data = spare.disk / "store", spare.disk / "plan/cluster.toml", spare.disk / "data"
    store.mkdir()
    world.must("archive", "set", "--to", store, "--every", 2)
    time.sleep(15)
    (spare.disk / "hosts").write_text(f"{spare.host} 2 8\n")
    comove("plan", "--hosts", spare.disk / "hosts", "--out", file, "--instruments", 500)
    comove("restore", "--cluster", file, "--from", store, "--data", data, "--host", spare.host,
           "--drill")
    spare.launch("up", "--cluster", file, "--host", spare.host, "--data", data)
    comove("gateways", "found", "--cluster", file, "--wait", 60)
    world.say("the drill's cluster runs")
    time.sleep(20)
    comove("archive", "verify", "--from", store)


def clocks(world, people):
    """One machine at a time has its clock a day ahead or behind: first the one that alerts."""
    for offset in 86_400, -86_400:
        alerter = next(node for node in world.nodes("publisher") if "rules" in node["detail"])
        for number, machine in enumerate([world.machine(alerter["host"]), world.leader()]):
            world.say(f"the clock of {machine.host} is out by {offset} s")
            guest = f"guest{number}.{offset}"
            with machine.shimmed("clock_offset_s", offset):
                people.invite(guest, 20)
                people.invite(f"brief-{guest}", 20, days=5 / 86_400)
                time.sleep(5)
                world.note("dismissed", user=f"brief-{guest}")
                people.dismiss(guest, "user")
                time.sleep(7)
            time.sleep(5)
            world.ready()


def medley(world, people):
    """Faults of a machine or a zone, drawn at random, each while a guest is dismissed."""
    @contextlib.contextmanager
    def paused(machines):
        with _holding(world):
            world.send(machines, signal.SIGSTOP)
            yield
            world.send(machines, signal.SIGCONT)

    @contextlib.contextmanager
    def emptied(machines):
        with world.lost(machines):
            yield
            world.replace_disks(machines)

    def next_zone(machines):
        return world.zone(ZONES[ZONES.index(machines[0].zone) - 1])

    faults = {
        "paused": paused, "emptied": emptied, "lost": world.lost, "cut off": world.cut,
        "deaf": lambda machines: world.cut(machines, both_ways=False),
        "parted from one": lambda machines: world.cut(machines, next_zone(machines)),
        "far away": lambda machines: world.wan.far(machines[0].zone),
        "leader's syncs stall": lambda _: world.leader().shimmed("syncs_stall"),
        "leader's syncs fail": lambda _: world.leader().shimmed("syncs_fail"),
    }
    world.must("machines", "patience", 3)
    for number, name in enumerate(people.draw.sample(2 * list(faults), 14)):
        zone = people.draw.choice([*ZONES, world.leader().zone])
        people.invite(f"guest{number}", 25)
        time.sleep(3)
        world.say(f"{zone}: {name}")
        with faults[name](world.zone(zone)):
            people.dismiss(f"guest{number}", people.draw.choice(["token", "user", "unshared"]))
            time.sleep(people.draw.uniform(3, 8))
        world.ready()


def stutter(world, people):
    """The machine that leads, alerts or judges keeps standing still, so that its work moves."""
    def with_rules():
        return next(node for node in world.nodes("publisher") if "rules" in node["detail"])

    def dismiss_soon(guest):
        time.sleep(5)
        people.dismiss(guest, "token")

    picks = (world.leader, lambda: world.machine(with_rules()["host"]),
             lambda: world.machine(people.draw.choice(world.nodes("judge"))["host"]))
    for number, pick in enumerate(3 * picks):
        machine, longest_s = pick(), (0.03, 0.3, 1.5)[number // 3]
        pids = [node["pid"] for node in world.nodes() if node["host"] == machine.host]
        people.invite(f"guest{number}", 20)
        world.say(f"{machine.host} stands still for up to {longest_s} s at a time")
        people.spawn(dismiss_soon, f"guest{number}")
        with _holding(world):
            until = time.time() + 12
            while time.time() < until:
                for sign in signal.SIGSTOP, signal.SIGCONT:
                    for pid in pids:
                        os.kill(pid, sign)
                    time.sleep(people.draw.uniform(0, longest_s))
        world.ready()


def ailing(world: World, people: People) -> None:
    """The machine that leads, or one that publishes, syncs slowly or loses packets."""
    for pick in world.leader, lambda: world.machine(people.any_publisher()):
        for name, ail in (
                ("syncs slowly", lambda at: at.shimmed("sync_delay_ms", 300)),
                ("loses packets", lambda at: at.dropping("iifname != lo numgen random mod 7 0"))):
            machine = pick()
            if not any(node["host"] == machine.host for node in world.nodes("gateway")):
                machine = world.leader()
            world.say(f"{machine.host} {name}")
            with _holding(world), ail(machine):
                time.sleep(25)
            world.ready()


def moves(world: World, people: People) -> None:
    """Our clients crowd two publishers, and are moved to the third as it comes and goes."""
    crowd = subprocess.Popen([sys.executable, "-m", "faults.firm.crowd", world.folder],
                             stdout=subprocess.PIPE, stdin=subprocess.PIPE, text=True)
    time.sleep(12)
    for host in people.draw.sample(world.publishers, len(world.publishers)):
        world.say(f"{host} is lost, returns, and is paused as screens move to it")
        with world.lost([world.machine(host)]):
            time.sleep(8)
        time.sleep(people.draw.uniform(5, 9))
        with _holding(world):
            world.send([world.machine(host)], signal.SIGSTOP)
            time.sleep(3)
            world.send([world.machine(host)], signal.SIGCONT)
        world.ready()
        time.sleep(8)
    world.note("crowd", until=time.time(), screens=json.loads(crowd.communicate("")[0]))


def calm(world, people):
    time.sleep(35)


STORIES = {story.__name__: (story, {}) for story in (
    ailing, archive, blackout, calm, clocks, crash, drill, latecomer, machines, medley, moves,
    outage, relocation, restarts, restore, revoke, stutter, upgrade,
)} | {  # With the cluster file's tuning.
    "thinning": (retention, {"retention_quote_bytes": 1_000_000}),
    "deletion": (retention, {"retention_bytes": 1_000_000}),
}
