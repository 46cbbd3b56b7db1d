"""The firm's producers, screens, traders and strangers. They note all that they send and get."""

import asyncio
import http.server
import itertools
import json
import random
import subprocess
import threading
import time
import traceback

import websockets

from faults.firm.market import LINES, SECTORS, SYMBOLS, WINDOW
from faults.rig import CLIENT
from support import alertmanager, wait_for
from support.webhook import signature

SECRET = "a secret for the webhook"
LISTS = [f"list{number}" for number in range(8)]
BOOKS = [f"book{number}" for number in range(8)]
VIEWS = ["default", *LISTS, "moving"]
HOT_EVERY_S, HOT_S = 40, 6


def _list(draw):
    symbols = draw.sample(SYMBOLS[2:], draw.choice([20, 50, 90])) + SYMBOLS[:draw.choice([0, 2])]
    return {"symbols": sorted(symbols),
            "threshold": draw.choice([0.4, 0.5, 0.6]), "window": draw.choice([30, WINDOW]),
            "market_neutral": draw.random() < 0.5}


def _rules():
    for view in "default", "list0":
        for book in BOOKS:
            yield f"share-{book}-{view}", dict(when="share", book=book, above=0.25, view=view)
        yield f"sensitivity-{view}", dict(when="sensitivity", book="book1", above=900, view=view)
        yield f"move-{view}", dict(when="move", above=3, view=view)


class People:
    def __init__(self, world, market, seed):
        self.world, self.market, self.note = world, market, world.note
        self.draw, self.ending, self.ended = random.Random(seed), False, False
        self._writers, self._revisions, self._serial = [], {}, itertools.count(1)

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.note("trouble", text=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def any_publisher(self):
        return self.draw.choice(self.world.publishers)

    def arrive(self):
        world = self.world
        self.producers = [self.spawn(self.produce, line) for line in LINES]
        ann = world.mint("ann")
        world.mint("bob", "read,create,export")
        world.mint("operator", "read,operate")
        wait_for(lambda: world.ask("ann", self.any_publisher(), "/v1/latest")[1].get("late")
                 is False)
        self._receive_alerts()
        self.write("views/list0", {"symbols": SYMBOLS[:120], "threshold": 0.5, "window": WINDOW})
        for name in VIEWS[2:]:
            self.write(f"views/{name}", _list(self.draw))
        for book in BOOKS:
            self.write(f"books/{book}", {"positions": {"CASH": 1e6}})
        for name, rule in _rules():
            self.write(f"rules/{name}", rule | {"to": ["hook", "pager"]})
        for host in world.publishers:
            self.spawn(self.watch, "ann", "default", [host], "&groups_first=true")
            self.spawn(self.watch, "ann", "list0", [host])
        for view in VIEWS:
            self.spawn(self.watch, "ann", view, world.publishers)
        self._writers = list(map(self.spawn, (self._trade, self._change_a_view, self._make_noise)))
        for work in self._read_inbox, self._pry, self._read_back, self._note_stalls:
            self.spawn(work)
        self.commands = [
            subprocess.Popen([world.binary, "watch", "--cluster", ann, "--json", *flags],
                             stdout=(world.folder / name).open("w"))
            for name, flags in (("watched", ["--view", "default,list0,moving", "--fill"]),
                                ("watched-alerts", ["--alerts", "--after", "0"]))]

    def _note_stalls(self) -> None:
        """While this process stands still, messages grow old in its sockets."""
        while not self.ended:
            start = time.time()
            time.sleep(0.02)
            if time.time() - start > 0.2:
                self.note("stood still", start=start)

    def stop_writing(self):
        self.ending = True
        for writer in self._writers:
            writer.join(60)

    def produce(self, line):
        import comove
        names = [SYMBOLS[place] for place in LINES[line]]
        while not self.ended:
            try:
                with comove.Feed(self.world.file, line=line, history=True) as feed:
                    version, is_live = int(feed.stored_cursor() or self.market.first - 1), False
                    self.note("cursor", line=line, version=version)
                    while not self.ended:
                        version += 1
                        stamp = self.market.stamp(version)
                        if not is_live and stamp > time.time_ns():
                            is_live = feed.go_live() or True
                        time.sleep(max(0, version - 1 - time.time()))
                        feed.heartbeat((version - 1) * 10**9)
                        time.sleep(max(0, stamp / 1e9 - time.time()))
                        prices = self.market.prices[version - self.market.first, LINES[line]]
                        feed.send_many(names, prices / 1e4, times_ns=[stamp] * len(names),
                                       cursor=version)
                        if stamp > time.time_ns() - 10**9:
                            assert feed.flush().refused == 0
                            self.note("acked", line=line, version=version)
            except comove.Error as error:
                self.note("producer stopped", line=line, text=str(error))
                time.sleep(0.5)

    def write(self, key, body, method="PUT"):
        """Repeats it until it is confirmed. If-Match keeps a delayed copy from counting later."""
        self.note("writing", key=key, body=body)
        while True:
            known = self._revisions.get(key)
            condition = {"If-Match": f'"{known}"'} if known else {"If-None-Match": "*"}
            status, answer = self.world.ask(
                "ann", self.any_publisher(), f"/v1/{key}", method, body, condition)
            if status in (200, 201):
                self._revisions[key] = answer["revision"]
                self.note("written", key=key, body=body, method=method, answer=answer)
                return self._read(key)
            if status not in (0, 503):
                self.note("refused", key=key, status=status, answer=answer)
                now = self._read(key)
                is_gone = now.get("cause", "").startswith("no such")
                self._revisions[key] = None if is_gone else now.get("revision", known)
            time.sleep(0.2)

    def _read(self, key):
        asked, host = time.time(), self.any_publisher()
        status, answer = self.world.ask("ann", host, f"/v1/{key}", timeout=1)
        self.note("read", key=key, asked=asked, host=host, status=status, answer=answer)
        return answer

    def _read_back(self):
        while not self.ended:
            self._read(self.draw.choice(list(self._revisions)))
            asked, view = time.time(), self.draw.choice(VIEWS)
            status, answer = self.world.ask(
                "ann", self.any_publisher(), f"/v1/latest?view={view}", timeout=1)
            self.note("latest", view=view, asked=asked, status=status, answer=answer)
            self._browse(view, int(asked) - self.draw.randrange(2, 30))
            time.sleep(0.1)

    def _browse(self, view, version):
        """Which also fills what publishers keep of the past, before a restore changes it."""
        host, path = self.any_publisher(), f"/v1/results/{version}?view={view}"
        status, answer = self.world.ask("ann", host, path, timeout=1)
        self.note("browsed", view=view, version=version, host=host, status=status, answer=answer)
        self.world.ask("ann", host, f"/v1/groups?symbol=S000&view={view}", timeout=1)

    def _trade(self):
        while not self.ending:
            serial = next(self._serial)
            number = serial % len(BOOKS)
            is_hot = (time.time() + number * HOT_EVERY_S / len(BOOKS)) % HOT_EVERY_S < HOT_S
            positions = dict.fromkeys(SECTORS[number % 4], 150_000 * is_hot) | {"SERIAL": serial}
            self.write(f"books/{BOOKS[number]}", {"positions": positions}, "PATCH")
            time.sleep(0.1)

    def _change_a_view(self):
        while not self.ending:
            self.write("views/moving", _list(self.draw))
            time.sleep(self.draw.uniform(0.2, 4))

    def _make_noise(self):
        """Each change of a rule rearms it, so that there are hundreds of alerts to keep."""
        while not self.ending:
            serial = next(self._serial)
            self.write(f"rules/noise{serial % 16}",
                       {"when": "move", "above": serial / 1e6, "to": ["hook", "pager"]})
            time.sleep(0.3)

    def watch(self, user, view, hosts, more="", until=float("inf")):
        screen, after = next(self._serial), None

        async def listen(host):
            nonlocal after
            url = f"wss://{host}:7400/v1/stream?view={view}{more}"
            headers = {"Authorization": f"Bearer {self.world.tokens[user]}"}
            async with websockets.connect(
                    url + (f"&after={after}" if after else ""), ssl=self.world.tls, open_timeout=1,
                    close_timeout=0.05, ping_interval=None, extra_headers=headers) as link:
                while not self.ended:
                    message = json.loads(await asyncio.wait_for(link.recv(), 3))
                    if message["type"] != "heartbeat":
                        self.note("message", screen=screen, user=user, view=view, host=host,
                                  message=message)
                    if message["type"] in ("result", "skipped"):
                        after = message.get("to", message.get("version"))

        while not self.ended and time.time() < until:
            try:
                asyncio.run(listen(self.draw.choice(hosts)))
            except (OSError, EOFError, asyncio.TimeoutError, websockets.WebSocketException):
                time.sleep(0.3)

    def _read_inbox(self):
        last = 0
        while not self.ended:
            status, answer = self.world.ask(
                "ann", self.any_publisher(), f"/v1/alerts?after={last}", timeout=1)
            if status == 200:
                last = answer["last"]
                for alert in answer["alerts"]:
                    self.note("inbox", alert=alert)
            time.sleep(0.3)

    def private_paths(self, view, book):
        version, named = int(time.time()) - self.draw.choice([1, 5, 20]), f"view={view}@user:ann"
        return [f"/v1/views/{view}@user:ann", f"/v1/books/{book}@user:ann", f"/v1/latest?{named}",
                f"/v1/results/{version}?{named}", f"/v1/sizes?{named}", f"/v1/range?{named}",
                f"/v1/symbols?{named}", f"/v1/groups?symbol=S000&{named}", f"/v1/events?{named}",
                f"/v1/books/{book}@user:ann?version={version}", f"/v1/related?symbol=S000&{named}",
                f"/v1/preview?{named}"]

    def _pry(self):
        while not self.ended:
            host = self.any_publisher()
            path = self.draw.choice(self.private_paths("list0", "book0"))
            self.note("pried", path=path, status=self.world.ask("bob", host, path, timeout=1)[0])
            path = "/v1/" + self.draw.choice(["views", "books", "rules", "alerts", "cluster"])
            if "user:ann" in json.dumps(self.world.ask("bob", host, path, timeout=1)[1]):
                self.note("pried", path=path, status=200)
            time.sleep(0.1)

    def invite(self, guest, seconds=900, days=1):
        """The guest reads a view and a book of its name at every publisher."""
        file, until = self.world.mint(guest, "read,create,export", days), time.time() + seconds
        self.share(guest, [f"user:{guest}"])

        def read(host):
            while not self.ended and time.time() < until:
                asked, path = time.time(), self.draw.choice(self.private_paths(guest, guest))
                status, _ = self.world.ask(guest, host, path, timeout=1)
                self.note("guest", user=guest, host=host, path=path, asked=asked, status=status)
                time.sleep(0.1)

        for host in self.world.publishers:
            self.spawn(read, host)
            self.spawn(self.watch, guest, f"{guest}@user:ann", [host], "", until)
        return file

    def share(self, name, shares):
        self.write(f"views/{name}", {"symbols": SYMBOLS[:40], "threshold": 0.5, "window": WINDOW,
                                     "shares": shares})
        self.write(f"books/{name}", {"positions": {"S000": 5}, "shares": shares})

    def dismiss(self, guest, how):
        if how == "unshared":
            self.share(guest, [])
        else:
            # The command waits for nodes that are away, so the time is taken from the log.
            self.spawn(self._revoke, *(["--user"] * (how == "user")), guest)
            wait_for(lambda: (listed := self.world.command("tokens")).returncode == 0
                     and f"\n{guest}: " not in "\n" + listed.stdout, 150)
        self.note("dismissed", user=guest)

    def _revoke(self, *words):
        assert self.world.revoke(*words), words

    def _receive_alerts(self):
        people = self

        class Receiver(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_POST(self):
                body, status = self.rfile.read(int(self.headers["Content-Length"])), 200
                alerts = json.loads(body)["alerts"]
                if self.path == "/pager":
                    ids = [int(it["labels"]["id"]) for it in alerts if it["status"] == "firing"]
                    if ids:
                        people.note("paged", ids=ids)
                else:
                    due = signature(SECRET.encode(), self.headers, body)
                    status = 200 if people.ending else people.draw.choice([200, 200, 500])
                    people.note("hook", alerts=alerts, status=status,
                                signed=self.headers["webhook-signature"] == due)
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

        self.spawn(http.server.ThreadingHTTPServer((CLIENT, 8000), Receiver).serve_forever)
        alertmanager.start_alertmanager(
            self.world.folder, 9093, f"http://{CLIENT}:8000/pager", CLIENT)
        for name, body in (
                ("hook", dict(kind="webhook", url=f"http://{CLIENT}:8000/", secret=SECRET)),
                ("pager", dict(kind="alertmanager", url=f"http://{CLIENT}:9093"))):
            wait_for(lambda: self.world.ask("operator", self.any_publisher(),
                                            f"/v1/destinations/{name}", "PUT", body)[0] // 100 == 2)
