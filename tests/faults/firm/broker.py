"""A broker, who trades in batches, watches gains and crowds, and lends books to passing clients."""

import itertools
import random
import time
from typing import Any

from faults.firm.breaches import Json
from faults.firm.market import SECTORS, SYMBOLS, WINDOW
from faults.firm.people import People
from faults.firm.world import World

BOOKS = [f"traded{number}" for number in range(5)]
UNWINDS = {"symbols": SYMBOLS, "residual": True, "window": 20, "threshold": 0.7}
RULES: dict[str, Json] = {
    "losing": {"when": "pnl", "above": 25_000, "steps": 3},
    "slowly": {"when": "pnl", "above": 30_000, "book": BOOKS[0]},
    "crowds": {"when": "crowd", "size": 8, "view": "unwinds"},
}


class Broker:
    def __init__(self, world: World, people: People) -> None:
        self.world, self.people, self.note = world, people, world.note
        self.draw, self.clients = random.Random(people.draw.random()), []
        world.mint("broker")
        model = world.folder / "model.csv"
        model.write_text("symbol,market,first\n" + "".join(
            f"{symbol},1,{int(symbol in SECTORS[0])}\n" for symbol in SYMBOLS))
        world.must("factors", "load", model)
        self.note("factors", table=world.command("factors", "show", "--csv").stdout,
                  view=self.put("views/unwinds", UNWINDS))
        for book in *BOOKS, "tally":
            self.put(f"books/{book}", {"positions": {"SERIAL": 0.5}})
        for name, rule in RULES.items():
            self.put(f"rules/{name}", rule)
        self._writers = list(map(people.spawn, (self._trade, self._mark, self._lend)))
        people.spawn(self._read)

    def stop_writing(self) -> None:
        for writer in self._writers:
            writer.join(90)

    def ask(self, path: str, method: str = "GET", body: Any = None, user: str = "broker",
            host: str = "", timeout: float = 20) -> tuple[int, Json]:
        """Until a publisher gives a verdict. A restore holds the token for a while."""
        for _ in range(600):
            status, answer = self.world.ask(user, host or self.people.any_publisher(),
                                            f"/v1/{path}", method, body, timeout=timeout)
            if status not in (0, 401, 429, 503):
                break
            time.sleep(0.2)
        return status, answer

    def put(self, path: str, body: Json, user: str = "broker") -> Json:
        """A copy that is delayed must not count later, so it says what it has seen."""
        while True:
            seen = self.ask("views?limit=1", user=user, timeout=2)[1]["revision"]
            status, answer = self.world.ask(user, self.people.any_publisher(), f"/v1/{path}", "PUT",
                                            body, {"Seen-Revision": str(seen)})
            if status in (200, 201):
                return answer
            assert status in (0, 401, 412, 429, 503), (path, status, answer)
            time.sleep(0.2)

    def _trade(self) -> None:
        """Each batch leaves its number in every book, and a position of its own in the tally."""
        sent = []
        for serial in itertools.takewhile(lambda _: not self.people.ending, itertools.count(1)):
            books = {book: {"SERIAL": serial} | {
                symbol: self.draw.choice([0, 1, 1, 1, -1]) * self.draw.randrange(10**5)
                for symbol in self.draw.sample(SYMBOLS, 3)} for book in BOOKS}
            sent.append({"books": books | {"tally": {f"N{serial}": 1}}, "stream": "broker",
                         "sequence": serial})
            began = time.time()
            status, answer = self.ask("books", "PATCH", sent[-1], timeout=1)
            self.note("batch", serial=serial, began=began, books=books, status=status,
                      answer=answer)
            if self.draw.random() < 0.1:
                copy = self.draw.choice([sent[-1], *sent[-9:-1][:1]])
                status, answer = self.ask("books", "PATCH", copy, timeout=1)
                self.note("copy", serial=copy["sequence"], newest=serial, status=status,
                          answer=answer)
            time.sleep(0.06)

    def _read(self) -> None:
        while not self.people.ended:
            book, since = self.draw.choice(BOOKS), int(time.time()) // 20 * 20 - 20
            for kind, path in (("traded", f"books/{book}"), ("gains", "pnl"),
                               ("gains", f"pnl?book={book}&from={since}"),
                               ("unwinds", "latest?view=unwinds")):
                asked, host = time.time(), self.people.any_publisher()
                status, answer = self.world.ask("broker", host, f"/v1/{path}", timeout=1)
                if status == 200:
                    self.note(kind, book=book, host=host, asked=asked, answer=answer)
            time.sleep(0.3)

    def _mark(self) -> None:
        while not self.people.ending:
            if alerts := self.ask("inbox", timeout=2)[1].get("alerts"):
                alert = self.draw.choice(alerts)["id"]
                body = {"state": "acknowledged", "ids": [alert]}
                status, answer = self.ask("inbox", "PATCH", body)
                self.note("marked", id=alert, status=status, answer=answer)
            time.sleep(5)

    def _command(self, *words: Any) -> str:
        while (done := self.world.command(*words)).returncode:
            assert not self.people.ended, done.stderr
            time.sleep(1)
        return str(done.stdout.strip())

    def _lend(self) -> None:
        """A client's rules watch two books. One passes their limits only once it is taken away."""
        for number in itertools.takewhile(lambda _: not self.people.ending, itertools.count()):
            user, began = f"client{number}", time.time()
            how = self.draw.choice(["unshared", "token", "user"])
            self.clients.append(user)
            while not (token := self.world.command(
                    "tokens", "create", f"{user}.{time.time():.1f}", "--user", user,
                    "--teams", user, "--rights", "read,create")).stdout:
                time.sleep(1)
            self.world.tokens[user], shares = token.stdout.strip(), [f"team:{user}"]
            hot = {"positions": dict.fromkeys(SECTORS[0], 1e6)}
            rule = {"when": "share", "above": 0.1}
            self.put(f"books/{user}-open", hot | {"shares": shares})
            self.put(f"books/{user}-shut", {"positions": {"CASH": 1}, "shares": shares})
            self.put(f"views/{user}", {"symbols": SYMBOLS[:30], "threshold": 0.999,
                                       "window": WINDOW, "shares": shares})
            for name, body in {"every": rule, "one": rule | {"book": f"{user}-shut@user:broker"},
                               "view": {"when": "crowd", "size": 3,
                                        "view": f"{user}@user:broker"}}.items():
                self.world.ask(user, self.people.any_publisher(), f"/v1/rules/{name}", "PUT", body)
            time.sleep(4)
            if how != "unshared":
                words = ["--user", user] if how == "user" else [token.args[3]]
                if not self.world.revoke(*words):
                    continue
                time.sleep(2)
            shares = shares if how != "unshared" else []
            self.put(f"books/{user}-shut", hot | {"shares": shares})
            self.put(f"views/{user}", {"symbols": SYMBOLS[:30], "threshold": 0.5, "window": WINDOW,
                                       "shares": shares})
            self.note("shut out", user=user, how=how, began=began)
            time.sleep(8)

    def collect(self, first: int, last: int) -> None:
        def keep(kind: str, path: str, user: str = "broker", host: str = "", **fields: Any) -> None:
            status, answer = self.ask(path, user=user, host=host)
            self.note(kind, path=path, host=host, user=user, status=status, answer=answer, **fields)

        for host in self.world.publishers:
            keep("tally", "books/tally", host=host)
            keep("broker's alerts", "alerts?after=0&limit=5000", host=host)
            keep("broker's inbox", "inbox?limit=1000", host=host)
            for since in first, self.draw.randrange(first, last):
                keep("past gains", f"pnl?from={since}&to={last}", host=host)
            for version in self.draw.sample(range(first, last), 20):
                book = self.draw.choice(BOOKS)
                keep("past traded", f"books/{book}?version={version}", host=host, book=book,
                     version=version)
        for since in range(first, last + 1, 100):
            keep("past unwinds", f"results?view=unwinds&from={since}&to={min(since + 99, last)}")
        for user in self.clients:
            self.world.tokens[user] = self._command("tokens", "create", f"{user}.last", "--user",
                                                    user, "--rights", "read")
            keep("client's alerts", "alerts?after=0", user)
