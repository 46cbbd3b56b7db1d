"""record.py with changed settings, every kind of view, halts, splits, slow readers, restores, retention and an archive. wide_check.py checks it."""
import os
os.environ["WIDE"] = "1"
import re, threading
from record import *

KINDS = [{}, dict(market_neutral=True), dict(robust=True), dict(robust=True, market_neutral=True), dict(horizon=2), dict(horizon=3, market_neutral=True, window=40),
         dict(window=14), dict(emerging=True, window=10, threshold=0.6, market_neutral=False, robust=False), dict(emerging=True, window=12, threshold=0.55)]
LISTS, OTHERS = ["l0", "l1", "l2", "l3"], ["m1", "m2"]


class Wide(World):
    def start(self, names):
        if self.options.tuning:
            self.file.write_text(re.sub(rf"(?m)^{self.options.tuning.split()[0]} = 0$", self.options.tuning, self.file.read_text()))
        super().start(names)

    def insist(self, path, body, method="PUT"):
        for _ in range(300):
            said = self.ask("ann", random.choice(self.publishers), path, method, body, timeout=8)
            if said["status"] not in (0, 503, 429, 401):
                return said
            time.sleep(0.2)
        return said

    def apply(self, draw):
        settings, views = dict(self.settings), dict(self.views)
        for _ in range(draw.choice([1, 1, 2])):
            name, values = draw.choice([("window", [24, 30, 45, 60]), ("min_moves", [4, 8, 14]), ("max_gap", [3, 10, 40]), ("groups", [4, 10]), ("min_size", [3, 5]),
                                        ("list_reach", [85, 100, 140]), ("trading_time", [False, True]), ("view", 0), ("view", 0), ("view", 0)])
            if self.options.extreme:
                values = dict(window=[2, 3, 5, 13, 30, 90], min_moves=[0, 1, 2], max_gap=[2, 10000], groups=[1, 100], min_size=[2, 3, 200], list_reach=[0, 30, 70, 400]).get(name, values)
            if name == "view":
                views[draw.choice(OTHERS)] = draw.choice([None, *[dict(threshold=0.5) | kind for kind in KINDS]])
            elif name not in self.options.fixed:
                settings[name] = draw.choice(values)
        views |= dict(m1=dict(residual=True, threshold=0.6, window=draw.choice([14, 20]))) if self.options.residual else {}
        views["default"] = dict(threshold=draw.randrange(4500, 6000) / 1e4)
        tables = [("[settings]", settings)] + [("[[views]]", dict(name=name) | view) for name, view in views.items() if view]
        (edited := self.file.with_name("operator.toml")).write_text(re.sub(r"(?ms)^\[(settings|\[views\])\].*?(?=^\[)", "", self.file.read_text()) + "".join(
            f"{heading}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for heading, table in tables))
        for _ in range(5):
            t0, done = time.time(), subprocess.run([self.options.program, "settings", "--apply", "--json", "--cluster", edited], capture_output=True, text=True)
            self.note("settings", t0=t0, status=done.returncode, said=done.stderr, settings=json.loads(done.stdout or "null"))
            if "must be" in done.stderr or "look back" in done.stderr:
                return
            if done.stdout:
                self.settings, self.views = settings, views
                return

    def load_factors(self, draw):
        count = draw.choice([1, 3])
        (model := self.folder / "model.csv").write_text("symbol,volatility," + ",".join(f"f{k}" for k in range(count)) + "\n" + "".join(
            f"{name},{draw.uniform(0.5, 2):.3f}," + ",".join(f"{draw.gauss(k == 0, 0.3):.3f}" for k in range(count)) + "\n" for name in SYMBOLS if draw.random() < 0.95))
        while (done := self.command("factors", "load", model)).returncode or (shown := self.command("factors", "show", "--csv")).returncode:
            self.note("factors failed", said=done.stderr)
            time.sleep(0.5)
        self.note("factors", after=int(done.stdout.split()[-1]), table=shown.stdout)

    def put_list(self, name, draw):
        self.serial += 1
        start = draw.randrange(4) * 24
        symbols = draw.choice([SYMBOLS[:120] + SYMBOLS[120:][-300:], SYMBOLS[start:start + 50], sorted(draw.sample(SYMBOLS, 80))])
        self.note("list", name=name, **self.insist(f"/v1/views/{name}", dict(symbols=symbols + [f"U{self.serial}"]) | draw.choice(KINDS + [dict(residual=True, threshold=0.6)] * 12 * self.options.residual)))

    def changer(self):
        draw = random.Random(self.seed)
        while not self.past("quiet"):
            time.sleep(draw.choice([0.1, 1, 4, 9, 20]) * self.options.pace)
            with self.changing:
                self.options.residual and draw.random() < 0.4 and self.load_factors(draw)
                self.apply(draw) if draw.random() < 0.6 and "all" not in self.options.fixed else self.put_list(draw.choice(LISTS[1:]), draw)

    def announce(self, soon):
        for symbol, second, shares, per in wide_splits(self.seed, self.length):
            if 0 < self.first + second - time.time() < soon and symbol not in self.announced:
                done = self.command("split", SYMBOLS[symbol], f"{shares}:{per}", "--at", self.first + second)
                self.note("split", symbol=SYMBOLS[symbol], status=done.returncode, said=done.stderr)
                done.returncode or self.announced.add(symbol)

    def keeper(self):
        """Announces splits, and exports the quotes before retention takes them."""
        exported = self.first
        while not self.past("quiet"):
            self.announce(12)
            if self.options.tuning and time.time() > exported + 6:
                now = int(time.time())
                if not self.command("export", "quotes", "--from", exported - 10, "--out", self.folder / f"part-{now}.csv", "--symbols", ",".join(SYMBOLS)).returncode:
                    exported = now
            time.sleep(2)

    def f_cold(self):
        names = self.role(self.draw.choice(["judge", "correlator", "publisher", ""]))
        yield " ".join(names)
        with self.down(names):
            self.hold()

    def f_follower(self):
        name = self.draw.choice([name for name in self.clients if name.startswith("follower")])
        yield name
        process, words = self.clients[name]
        process.kill()
        self.hold()
        self.client(name, *words)

    def x_restore(self):
        """From a copy of one gateway's folder, or from the archive. All other nodes run on."""
        self.ready()
        gateways, copy = self.role("gateway"), self.folder / "copy"
        yield "archive" if self.options.archive else "folder"
        if not self.options.archive:
            with self.down([name := self.draw.choice(gateways)], signal.SIGTERM):
                shutil.copytree(self.nodes[name].disk / name, copy)
        time.sleep(self.draw.choice([0, 3, 8, 20]))
        with self.changing:
            others = self.draw.choice([[], [], self.role("publisher")[:1], self.role("judge")[:1], self.role("publisher")[1:], self.role("correlator")])
            with self.draw.choice([self.paused, self.down])(others):
                self.kill(gateways)
                killed = time.time()
                for name in gateways:
                    shutil.rmtree(self.nodes[name].disk / name)
                first = self.nodes["gateway-1"]
                places = [self.folder / "arch1"] if self.options.archive else [copy]
                done = self.command("restore", "--from", *places, "--data", first.disk / "gateway-1", "--host", first.host, "--take-over")
                self.note("restore", killed=killed, status=done.returncode, said=done.stdout + done.stderr)
                inner = first.disk / "gateway-1/gateway-1"
                if inner.exists():
                    inner.rename(first.disk / "new"), shutil.rmtree(first.disk / "gateway-1"), (first.disk / "new").rename(first.disk / "gateway-1")
                self.start(gateways)
                for words in ("gateways", "found"), ("tokens", "reinstate", "--all"), ("settings", "--json"):
                    done = self.command(*words)
                    self.note("after restore", words=words, status=done.returncode, said=done.stdout + done.stderr)
                others and self.hold()
            self.announced.clear()
        shutil.rmtree(copy, ignore_errors=True)
        self.ready()

    f_restore = x_restore

    def play(self):
        self.wide_views, self.serial, self.changing, self.announced = ["default", *OTHERS, *LISTS], 0, threading.Lock(), set()
        (self.folder / "run.json").write_text(json.dumps(json.loads((self.folder / "run.json").read_text()) | dict(wide_views=self.wide_views)))
        self.settings = tomllib.loads(self.file.read_text())["settings"] | dict(list_reach=100, trading_time=bool(self.options.trading))
        self.views, draw = dict(default={}, m1=dict(threshold=0.5, robust=True), m2=KINDS[-1]), random.Random(self.seed + 1)
        self.apply(draw)
        if self.options.archive:
            [(self.folder / name).mkdir() for name in ("arch1", "arch2")]
            done = self.command("archive", "set", "--to", self.folder / "arch1", "--to", self.folder / "arch2", "--every", 5, "--local-hours", self.options.archive)
            assert not done.returncode, done.stderr
        for name in "a", "b", "t1", "t2":
            self.client(f"feed-{name}", "producer", name[0])
        while not self.ask("ann", self.publishers[0], "/v1/latest")["answer"].get("late") is False:
            time.sleep(0.3)
        self.options.residual and self.load_factors(draw)
        if self.options.ballast:
            self.client("ballast", "ballast", str(self.options.ballast))
        for name in LISTS:
            self.put_list(name, draw)
        for number in range(4):
            positions = {name: 100_000 for name in SYMBOLS[number * 24:][:10]} | {name: draw.randrange(-20, 40) * 10_000 or 5000 for name in draw.sample(SYMBOLS, 5)}
            self.note("book", name=f"b{number}", positions=positions, **self.insist(f"/v1/books/b{number}", dict(positions=positions)))
        for view in self.wide_views:
            rules = [dict(when="move", above=above) for above in (2.6, 3.5)] + [dict(when="move", above=2.6, symbols=["S001", "S030"]), dict(when="crowd", size=12), dict(when="crowd", size=17, book="b1"), dict(when="event")]
            rules += [dict(when="share", above=0.4, book=f"b{n}") for n in range(3)] + [dict(when="sensitivity", above=1300, book="b0"), dict(when="pnl", above=3400, steps=4, book="b2")]
            for number, body in enumerate(rules):
                self.note("rule", name=f"{view}-{number}", **self.insist(f"/v1/rules/{view}-{number}", body | dict(view=view)))
        everywhere = ",".join(self.publishers)
        for number, host in enumerate(self.publishers):
            self.client(f"screen{number}", "screen", "ann", ",".join(self.wide_views), host, ["&lean=true", "&groups_first=true", ""][number])
        self.client("slow", "screen", "ann", ",".join(self.wide_views), self.publishers[0], "&lean=true")
        self.client("roaming", "screen", "ann", ",".join(self.wide_views), everywhere, "&lean=true&settings=true")
        for view in "default", "m1", "l1":
            self.client(f"follower-{view}", "follower", view)
        self.client("python-m2", "subscriber", "ann", "m2")
        self.client("watch-l2", "watch", "ann", "l2")
        self.client("watch-alerts", "watch", "ann", "alerts")
        self.client("asker", "asker")
        time.sleep(2)
        self.copy_disks()
        self.note("begin")
        [threading.Thread(target=work, daemon=True).start() for work in (self.changer, self.keeper)]
        kinds = [kind for word in self.options.faults.split(",") for kind in ([name[2:] for name in dir(self) if name[:2] == "f_" and name[2:] not in ("restore", "zone", "old_disk")] if word == "all" else [word])]
        end = time.time() + self.options.seconds
        while time.time() < end:
            if kinds != ["none"]:
                fault = getattr(self, "f_" + (kind := self.draw.choice(kinds)))()
                what, t0 = next(fault), time.time()
                next(fault, None)
                self.note("fault", kind=kind, what=what, t0=t0, t1=time.time())
            self.notice_deaths()
            time.sleep(self.draw.choice([0.5, 2, 5, 9]))
        self.ready()
        time.sleep(5)
        (self.folder / "quiet").touch()
        time.sleep(3)
        self.collect((int(time.time()) - 2) // STEP * STEP)

    def collect(self, last):
        time.sleep(3)
        self.note("end", last=last)
        def keep(kind, host, path, **more):
            for _ in range(10):
                if (said := self.ask("ann", host, path, timeout=20))["status"] not in (0, 503):
                    break
                time.sleep(0.3)
            self.note(kind, **said, **more)
        keep("all alerts", self.publishers[0], "/v1/alerts?after=0&limit=5000")
        for host in self.publishers:
            for view in self.wide_views:
                for first in range(self.first_version, last + 1, 100 * STEP):
                    keep("history", host, f"/v1/results?view={view}&groups_first=true&from={first}&to={min(first + 99 * STEP, last)}", view=view)
                keep("events", host, f"/v1/events?view={view}&from={self.first_version}&to={last}", view=view)
                for symbol in "S025", "S075":
                    keep("spells", host, f"/v1/groups?view={view}&from={self.first_version}&to={last}&limit=1000&symbol={symbol}", view=view, symbol=symbol)
        self.note("exporting")
        done = self.command("export", "quotes", "--out", self.folder / "quotes.csv", "--symbols", ",".join(SYMBOLS))
        self.note("export", status=done.returncode, said=done.stderr[-600:])
        for view in "default", *OTHERS, "l0@user:ann":
            for flags in ([], ["--from", self.first_version + 20])[COUNT > 500:]:
                done = self.command("replay", "--json", "--threads", 1, "--effort", 0.01, "--view", view, *flags, "--to", last)
                self.note("replay", view=view.split("@")[0], flags=flags, status=done.returncode, said=done.stderr[-600:],
                          digests={each["version"]: each["digest"] for each in map(json.loads, done.stdout.splitlines())})
        for line in (self.folder / "tapes/asker.jsonl").read_text().splitlines():
            if (note := json.loads(line))["k"] == "asked":
                keep("asked again", random.choice(self.publishers), note["path"])
        self.note("disks", files={name: sorted(os.listdir(self.nodes[name].disk / name)) for name in self.role("gateway")})
        self.notice_deaths()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("folder", type=lambda name: Path(name).resolve())
    for flag, default in dict(seed=1, seconds=120, machines=4, gateways=3, site=0, zones=0, faults="all", fixed="", tuning="", trading=0, archive=0.0, ballast=0, pace=1.0, residual=0, extreme=0).items():
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    options = parser.parse_args()
    if os.getpid() != 1:
        settings = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()} | {"OPENBLAS_NUM_THREADS": "1"}
        os.execvpe("unshare", ["unshare", "-npfm", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv], settings)
    if options.extreme:
        draw = random.Random(options.seed)
        KINDS += [dict(window=draw.choice([2, 3, 4, 9, 25]), horizon=draw.choice([1, 1, 2, 7, 40]), threshold=draw.choice([0.0001, 0.3, 0.7, 0.9999]),
                       **{flag: draw.random() < 0.4 for flag in ("robust", "market_neutral", "emerging")}) for _ in range(40)]
    world = Wide(options)
    try:
        world.play()
    except Exception:
        world.note("trouble", text=traceback.format_exc())
        raise
    finally:
        (world.folder / "over").touch()
    os._exit(0)
