"""Runs a secured cluster under load and faults, in namespaces of its own, and leaves the record in a folder."""
import argparse, contextlib, ctypes, json, mmap, os, random, shutil, signal, subprocess, sys, time, tomllib, traceback
from common import *

HERE = Path(__file__).resolve().parent


def sh(*words, **more):
    subprocess.run(list(map(str, words)), check=True, text=True, **more)


class Machine:
    def __init__(self, number, folder):
        self.host, self.space, self.disk = f"192.0.2.{number}", f"m{number}", folder / f"disk-{number}"
        sh("ip", "netns", "add", self.space)
        sh("ip", "link", "add", "name", f"port{number}", "master", "switch", "up", "type", "veth", "peer", "name", "eth0", "netns", self.space)
        sh("ip", "-n", self.space, "-batch", "-", input=f"addr add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")
        self.disk.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=2g", "disk", self.disk)
        (controls := folder / f"controls-{number}").write_bytes(bytes(40))
        self.controls = (ctypes.c_int64 * 5).from_buffer(mmap.mmap(os.open(controls, os.O_RDWR), 0))
        self.inside = ["nsenter", f"--net=/run/netns/{self.space}"]
        self.shim = ["env", f"LD_PRELOAD={folder}/shim.so", f"FAULT_CONTROLS={controls}"]

    @contextlib.contextmanager
    def dropping(self, inward=None, outward=None):
        table = f"t{random.getrandbits(30)}"
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}\n" for hook, match in (("input", inward), ("postrouting", outward)) if match)
        sh(*self.inside, "nft", "-f", "-", input=f"table ip {table} {{\n{chains}}}\n")
        yield
        sh(*self.inside, "nft", "delete", "table", "ip", table)

    @contextlib.contextmanager
    def shimmed(self, what, value):
        at = ["clock", "syncs fail", "syncs stall", "syncs delay"].index(what)
        self.controls[at] = value
        yield
        self.controls[at] = 0


class World(Run):
    def __init__(self, options):
        (options.folder / "tapes").mkdir(parents=True)
        super().__init__(options.folder, "world")
        self.options, self.draw, self.running, self.clients = options, random.Random(options.seed), {}, {}
        folder = self.folder
        sh("mount", "-t", "tmpfs", "run", "/run")
        sh("ip", "-batch", "-", input=f"link set lo up\nlink add name switch up type bridge\naddr add {CLIENT}/24 dev switch\nlink set switch address 02:00:00:00:00:01\n")
        sh("cc", "-O2", "-shared", "-fPIC", "-o", folder / "shim.so", Path(os.environ["COMOVE_SOURCE"], "tests/faults/shim.c"))
        self.machines = [Machine(n + 1, folder) for n in range(options.machines)]
        (folder / "hosts").write_text("".join(f"{each.host} 2 8" + f" zone=z{n % 3}" * options.zones + "\n" for n, each in enumerate(self.machines)))
        sh(options.program, "plan", "--hosts", folder / "hosts", "--out", self.file, "--searchers", 1, "--instruments", max(500, COUNT), "--step", STEP, *["--stripes", 2] * (COUNT > 500), "--window", WINDOW, "--min-moves", MIN_MOVES,
           "--threshold", 0.5, "--view", "neutral,market_neutral,threshold=0.4", "--publishers", 3, "--gateways", options.gateways,
           *(word for line in LINES for word in ("--line", line)), *["--site", "far=b"] * options.site, stdout=subprocess.DEVNULL)
        self.nodes = {}
        for table in tomllib.loads(self.file.read_text())["nodes"]:
            for host in table["hosts"]:
                role = "far-" * ("site" in table) + table["role"]
                self.nodes[f"{role}-{1 + len(self.role(role))}"] = next(each for each in self.machines if each.host == host)
        self.start(self.nodes)
        self.command("gateways", "found", "--wait", 60)
        self.command("status", "--wait", 60, "--expect", "up")
        tokens = {}
        for user in "ann", "bob", "cat", "dan", "eve", "fay", "operator":
            tokens[user] = self.command("tokens", "create", user, "--user", user, "--rights", "read,operate" if user == "operator" else "read,create,export").stdout.strip()
            shutil.copytree(self.file.parent, folder / f"user-{user}", ignore=shutil.ignore_patterns("node.*", "feed.*"))
            (folder / f"user-{user}/credentials/view.token").write_text(tokens[user])
        now = int(time.time())
        (folder / "run.json").write_text(json.dumps(dict(
            seed=options.seed, first=now - HISTORY_S, first_version=(now + 10) // STEP * STEP + STEP, length=options.seconds + 400, program=options.program, tokens=tokens,
            publishers=[self.nodes[name].host for name in self.role("publisher")], layout={name: at.host for name, at in self.nodes.items()})))
        self.load()

    def role(self, role):
        return [name for name in self.nodes if name.startswith(role)]

    def on(self, *machines):
        return [name for name, at in self.nodes.items() if at in machines]

    def command(self, *words, timeout=150):
        return subprocess.run([self.options.program, *map(str, words), "--cluster", self.file], capture_output=True, text=True, timeout=timeout)

    def start(self, names):
        for name in names:
            at, log = self.nodes[name], open(self.folder / f"{name}.log", "a")
            self.running[name] = subprocess.Popen(list(map(str, [*at.inside, *at.shim, self.options.program, "node", "--name", name, "--cluster", self.file,
                                                                 "--data", at.disk / name])), stdout=log, stderr=log)

    def send(self, names, number):
        for name in names:
            self.running[name].send_signal(number)

    def kill(self, names, number=signal.SIGKILL):
        self.notice_deaths()
        self.send(names, number)
        for name in names:
            self.running.pop(name).wait(60)

    def notice_deaths(self):
        for name, process in list(self.running.items()):
            if process.poll() is not None:
                self.note("died", node=name, status=process.returncode, said=(self.folder / f"{name}.log").read_text(errors="replace")[-1500:])
                self.start([name])

    def client(self, name, *words):
        self.clients[name] = subprocess.Popen([sys.executable, HERE / "clients.py", self.folder, name, *words]), words

    def leader(self):
        for _ in range(10):
            for node in map(json.loads, self.command("status", "--json").stdout.splitlines()[::-1]):
                if node.get("leader") and (not node.get("site") or self.draw.random() < 0.3):
                    return next(each for each in self.machines if each.host == node["host"])
        return self.nodes["gateway-1"]

    def victim(self):
        return self.leader() if self.draw.random() < 0.5 else self.draw.choice(self.machines)

    def ready(self):
        """A disk counts as lost until its gateway has caught up."""
        done = self.command("status", "--wait", 60, "--expect", "ready")
        if done.returncode:
            self.note("trouble", text="not ready after 60 s: " + (done.stdout + done.stderr)[-2500:])

    def apart(self, machines, others=None, inward=True, outward=True):
        hosts, stack = "{ " + ", ".join(each.host for each in others or self.machines if each not in machines) + " }", contextlib.ExitStack()
        for at in machines:
            stack.enter_context(at.dropping(inward and f"ip saddr {hosts}", outward and f"ip daddr {hosts}"))
        return stack

    @contextlib.contextmanager
    def down(self, names, number=signal.SIGKILL):
        self.kill(names, number)
        yield
        self.start(names)

    @contextlib.contextmanager
    def paused(self, names):
        self.send(names, signal.SIGSTOP)
        yield
        self.send(names, signal.SIGCONT)

    def hold(self):
        time.sleep(self.draw.choice([0.15, 0.4, 0.9, 1.6, 2.5, 4, 7]))

    # Each fault yields a description as it begins, and is over when it returns.
    def f_kill_node(self):
        name = self.draw.choice(list(self.nodes) + self.role("publisher") + self.role("judge"))
        yield name
        with self.down([name], self.draw.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])):
            self.hold()

    def f_pause_node(self):
        name = self.draw.choice(self.role("gateway") + self.role("publisher") * 2 + self.role("judge"))
        yield name
        with self.paused([name]):
            self.hold()

    def f_kill_machine(self):
        yield (at := self.victim()).host
        with self.down(self.on(at)):
            self.hold()

    def f_power_cut(self):
        yield (at := self.victim()).host
        with at.dropping("iifname != lo", "oifname != lo"):
            self.kill(self.on(at))
            self.hold()
        self.start(self.on(at))

    def f_pause_machine(self):
        yield (at := self.victim()).host
        with self.paused(self.on(at)):
            self.hold()

    def f_stutter(self):
        yield (at := self.victim()).host
        for _ in range(10):
            with self.paused(self.on(at)):
                time.sleep(self.draw.uniform(0.05, 0.5))
            time.sleep(self.draw.uniform(0.005, 0.1))

    def f_cut(self):
        at, (inward, outward) = self.victim(), self.draw.choice([(1, 1), (1, 1), (1, 0), (0, 1)])
        yield f"{at.host} in={inward} out={outward}"
        with self.apart([at], None, inward, outward):
            self.hold()
            self.hold()

    def f_cut_publisher(self):
        at, (inward, outward) = self.nodes[self.draw.choice(self.role("publisher"))], self.draw.choice([(1, 1), (1, 0), (0, 1)])
        yield f"{at.host} in={inward} out={outward}"
        with self.apart([at], None, inward, outward):
            time.sleep(self.draw.choice([0.5, 1.5, 3, 8]))

    def f_cut_link(self):
        at = self.victim()
        other = self.draw.choice([each for each in self.machines if each is not at])
        yield f"{at.host} {other.host}"
        with self.apart([at], [other]):
            self.hold()

    def f_split(self):
        side = self.draw.sample(self.machines, len(self.machines) // 2)
        yield " ".join(each.host for each in side)
        with self.apart(side):
            self.hold()
            self.hold()

    def f_lossy(self):
        yield (at := self.victim()).host
        with at.dropping(f"ip saddr != {CLIENT} iifname != lo numgen random mod 100 < {self.draw.choice([3, 10, 30])}"):
            time.sleep(5)

    def f_thin_link(self):
        yield (at := self.victim()).host
        sh(*at.inside, "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", self.draw.choice(["300kbit", "1mbit"]), "burst", "8k", "latency", "800ms")
        time.sleep(5)
        sh(*at.inside, "tc", "qdisc", "del", "dev", "eth0", "root")

    def f_syncs(self):
        what, value = self.draw.choice([("syncs fail", 1), ("syncs stall", 1), ("syncs delay", 60), ("syncs delay", 400)])
        yield f"{(at := self.victim()).host} {what} {value}"
        with at.shimmed(what, value):
            self.hold()
            self.hold()

    def f_all_syncs_slow(self):
        yield "all"
        with contextlib.ExitStack() as stack:
            for at in self.machines:
                stack.enter_context(at.shimmed("syncs delay", self.draw.choice([30, 100, 250])))
            time.sleep(6)

    def f_disk_full(self):
        yield (at := self.victim()).host
        use = os.statvfs(at.disk)
        sh("mount", "-o", f"remount,size={(use.f_blocks - use.f_bfree + 64) * use.f_frsize}", at.disk)
        time.sleep(4)
        sh("mount", "-o", "remount,size=2g", at.disk)

    def f_clock(self):
        yield f"{(at := self.victim()).host} {(offset := self.draw.choice([-3600, -20, -3, 3, 20, 3600, 86400 * 100]))}"
        with at.shimmed("clock", offset):
            time.sleep(6)

    def f_old_disk(self):
        self.ready()
        names = self.on(at := self.leader() if self.draw.random() < 0.5 else self.nodes[self.draw.choice(self.role("gateway"))])
        yield f"{at.host} {(how := self.draw.choice(['old', 'empty']))}"
        with self.down(names):
            for name in names:
                shutil.rmtree(at.disk / name, ignore_errors=True)
                if how == "old" and (at.disk / "old" / name).exists():
                    shutil.copytree(at.disk / "old" / name, at.disk / name)
            self.hold()
        self.ready()

    def f_zone(self):
        """Every third machine, which is a zone if there are zones."""
        self.ready()
        zone, how = self.machines[self.draw.randrange(3)::3], self.draw.choice(["cut", "lost", "emptied"] if self.options.zones else ["cut", "lost"])
        yield f"{' '.join(each.host for each in zone)} {how}"
        with self.apart(zone) if how == "cut" else self.down(self.on(*zone)):
            for name in self.on(*zone) * (how == "emptied"):
                shutil.rmtree(self.nodes[name].disk / name, ignore_errors=True)
            self.hold()
            self.hold()
        self.ready()

    def f_role_lost(self):
        role, is_pause = self.draw.choice(["gateway", "gateway", "judge", "publisher", "correlator", ""] + ["far", "far"] * self.options.site), self.draw.random() < 0.4
        yield f"every {role or 'node'} {'paused' if is_pause else 'killed'}"
        with (self.paused if is_pause else self.down)(self.role(role)):
            self.hold()
            self.hold()

    def f_two_at_once(self):
        first, second = self.draw.sample(self.machines, 2)
        yield f"{first.host} cut, {second.host} killed"
        with self.apart([first]):
            self.hold()
            with self.down(self.on(second)):
                self.hold()
            self.hold()

    def f_producer(self):
        name, is_pause = self.draw.choice(["feed-a", "feed-b", "feed-t1", "feed-t2"]), self.draw.random() < 0.5
        yield f"{name} {'paused' if is_pause else 'killed'}"
        process, words = self.clients[name]
        process.send_signal(signal.SIGSTOP if is_pause else signal.SIGKILL)
        with self.down(self.on(self.leader())) if self.draw.random() < 0.3 else contextlib.nullcontext():
            self.hold()
        process.send_signal(signal.SIGCONT) if is_pause else (process.wait(), self.client(name, *words))

    def f_clients_paused(self):
        kind = self.draw.choice(["feed", "feed", "python"])
        yield f"every {kind}"
        for number, seconds in (signal.SIGSTOP, self.draw.choice([1.2, 3, 6, 13])), (signal.SIGCONT, 0):
            for name, (process, _) in self.clients.items():
                if name.startswith(kind):
                    process.send_signal(number)
            time.sleep(seconds)

    def copy_disks(self):
        for at in self.machines:
            with self.paused(self.on(at)):
                for name in self.on(at):
                    if (at.disk / name).exists():
                        shutil.copytree(at.disk / name, at.disk / "old" / name)

    def play(self):
        for name in "a", "b", "t1", "t2":
            self.client(f"feed-{name}", "producer", name[0])
        self.client("hook", "webhook")
        while not self.ask("ann", self.publishers[0], "/v1/latest")["answer"].get("late") is False:
            time.sleep(0.3)
        self.client("desk", "desk")
        self.client("guests", "guests")
        self.client("broker", "broker")
        for number, user in enumerate(["ann"] * 4 + ["bob"], 1):
            self.client(f"writer{number}", "writer", str(number), user)
        while self.ask("ann", self.publishers[0], "/v1/latest?view=cv0")["status"] != 200:
            time.sleep(0.3)
        everywhere = ",".join(self.publishers)
        for number, host in enumerate(self.publishers):
            self.client(f"screen-default{number}", "screen", "ann", "default", host, "&groups_first=true" * (number % 2))
            self.client(f"screen-cv0{number}", "screen", "ann", "cv0", host)
            self.client(f"poller{number}", "poller", host)
        for user, view in ("ann", "default"), ("ann", "neutral"), ("ann", "cv0"), ("ann", "cv1"), ("eve", "lent@user:fay"):
            self.client(f"roaming-{view[:7]}", "screen", user, view, everywhere)
        self.client("roaming-many", "screen", "ann", "default,cv0,neutral", everywhere, "&lean=true")
        self.client("roaming-desk", "screen", "cat", "desk", everywhere, "&lean=true")
        self.client("python-default", "subscriber", "ann", "default")
        self.client("python-cv0", "subscriber", "ann", "cv0")
        self.client("browser", "browser")
        self.client("watch-neutral", "watch", "ann", "neutral")
        self.client("watch-alerts", "watch", "cat", "alerts")
        time.sleep(4)
        self.copy_disks()
        self.note("begin")
        kinds = [name[2:] for name in dir(self) if name.startswith("f_")] if self.options.faults == "all" else self.options.faults.split(",")
        end = time.time() + self.options.seconds
        while time.time() < end:
            if kinds != ["none"]:
                fault = getattr(self, "f_" + (kind := self.draw.choice(kinds)))()
                what, t0 = next(fault), time.time()
                next(fault, None)
                self.note("fault", kind=kind, what=what, t0=t0, t1=time.time())
            self.notice_deaths()
            time.sleep(self.draw.choice([0, 0.5, 1, 3]))
        self.ready()
        time.sleep(8)
        (self.folder / "quiet").touch()
        time.sleep(4)
        self.collect(int(time.time()) - 2)

    def collect(self, last):
        time.sleep(5)
        self.note("end", last=last)
        def keep(kind, user, host, path, **more):
            for _ in range(10):
                if (said := self.ask(user, host, path, timeout=20))["status"] not in (0, 503):
                    break
                time.sleep(0.3)
            self.note(kind, **said, **more)
        for host in self.publishers:
            for user in "cat", "dan":
                keep("all alerts", user, host, "/v1/alerts?after=0&limit=5000")
            keep("inbox", "cat", host, "/v1/inbox?limit=5000")
            for view in "default", "neutral", "cv0", "cv1", "desk":
                user = "cat" if view == "desk" else "ann"
                for first in range(self.first_version, last + 1, 100):
                    keep("history", user, host, f"/v1/results?view={view}&groups_first=true&from={first}&to={min(first + 99, last)}", view=view)
                keep("events", user, host, f"/v1/events?view={view}&from={self.first_version}&to={last}", view=view)
            for kind, names in ("books", "cb0 cb1 cb2 cb3"), ("views", "cv0 cv1 cv2"), ("rules", "cr0 cr1 cr2"):
                for name in names.split():
                    keep("op", "ann", host, f"/v1/{kind}/{name}", verb="get", key=f"{kind}/{name}")
        time.sleep(3)
        self.note("exporting")
        done = self.command("export", "quotes", "--out", self.folder / "quotes.csv")
        self.note("export", status=done.returncode, said=done.stderr[-600:])
        for view in "default", "neutral", "cv0@user:ann":
            done = self.command("replay", "--json", "--threads", 1, "--effort", 0.01, "--view", view, "--from", self.first_version, "--to", last)
            self.note("replay", view=view.split("@")[0], status=done.returncode, said=done.stderr[-600:],
                      digests={each["version"]: each["digest"] for each in map(json.loads, done.stdout.splitlines())})
        self.notice_deaths()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("folder", type=lambda name: Path(name).resolve())
    for flag, default in ("seed", 1), ("seconds", 120), ("machines", 5), ("gateways", 3), ("site", 0), ("zones", 0), ("faults", "all"):
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    options = parser.parse_args()
    if os.getpid() != 1:
        settings = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()} | {"OPENBLAS_NUM_THREADS": "1"}
        os.execvpe("unshare", ["unshare", "-npfm", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv], settings)
    world = World(options)
    try:
        world.play()
    except Exception:
        world.note("trouble", text=traceback.format_exc())
        raise
    finally:
        (world.folder / "over").touch()
    os._exit(0)  # The namespaces take all else with them.
