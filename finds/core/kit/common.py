"""What the recorder's processes share: the tape, HTTPS, and the market's source."""
import hashlib, http.client, json, os, random, ssl, threading, time
from pathlib import Path

WINDOW, MIN_MOVES, MAX_GAP, TICK_NS, HISTORY_S = 30, 8, 10, 100_000_000, 45
COUNT, STEP = int(os.environ.get("COUNT", 240)), int(os.environ.get("STEP", 1))
SYMBOLS = [f"S{n:03}" for n in range(COUNT)]
LINES = {"a": 0.0, "b": 0.15, "t": 0.02}  # Each line's lag in seconds. The line t has twins.
MARKET_VIEWS = {"default": dict(threshold=0.5), "neutral": dict(threshold=0.4, market_neutral=True)}
SECRET, CLIENT = "sixteen letters or more", "192.0.2.254"


class Run:
    """One process's view of a run's folder. Each process appends to a tape of its own."""

    def __init__(self, folder, name):
        self.folder, self.name = Path(folder), name
        self.file = self.folder / "plan/cluster.toml"
        self._tape = os.open(self.folder / f"tapes/{name}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self._links = threading.local()

    def load(self):
        self.__dict__.update(json.loads((self.folder / "run.json").read_text()))
        self.tls = ssl.create_default_context(cafile=self.folder / "plan/credentials/authority.pem")
        return self

    def note(self, kind, /, **fields):
        os.write(self._tape, (json.dumps({"k": kind, "by": self.name, "at": time.time(), **fields}) + "\n").encode())

    def past(self, mark):
        return (self.folder / mark).exists()

    def ask(self, user, host, path, method="GET", body=None, headers=None, timeout=3):
        """A record of one request. Its status is 0 if we gave it up, and we have then hung up."""
        links = self._links.__dict__
        link = links.pop(host, None) or http.client.HTTPSConnection(host, 7400, context=self.tls, timeout=max(timeout, 1))
        said = dict(user=user, host=host, path=path, method=method, t0=time.time())
        try:
            if link.sock is None:
                link.connect()
            link.sock.settimeout(timeout)
            link.request(method, path, None if body is None else json.dumps(body),
                         {"Authorization": f"Bearer {self.tokens.get(user, user)}", **(headers or {})})
            answer = link.getresponse()
            said.update(status=answer.status, answer=json.loads(answer.read() or "{}"))
            links[host] = link
        except (OSError, http.client.HTTPException) as error:
            link.close()
            said.update(status=0, answer={"reason": repr(error)})
        return said | {"t1": time.time()}


def source(seed, first, seconds):
    """For each line its quotes as arrays of tick, time, symbol and price in ten-thousandths. A few symbols are far the busiest."""
    import numpy as np
    draw, ticks = np.random.default_rng(seed), seconds * 10
    moves = draw.standard_t(4, (ticks, COUNT)) * 0.75
    for start in range(0, 192, 24):
        live = (np.arange(ticks) // 700 + start // 24) % 4 != 0  # Groups form and break up.
        moves[:, start:start + 20 - start // 24] += (draw.normal(0, 2.2, ticks) * live)[:, None]
    for start in range(240, COUNT - 40, 97):
        moves[:, start:start + draw.integers(5, 40)] += (draw.normal(0, 2.2, ticks) * ((np.arange(ticks) + start * 7) // 400 % 3 == 0))[:, None]
    moves += np.where(np.arange(ticks) % 900 < 60, draw.normal(-1, 6, ticks), draw.normal(0, 0.35, ticks))[:, None]
    prices = np.rint(1e6 * np.exp(np.cumsum(moves * 1e-4, 0))).astype(np.int64)
    rate = np.maximum(12 / (1 + draw.permutation(COUNT)) ** 0.75, 0.3) * np.where(np.arange(COUNT) // 8 == 29, 0.04, 1)
    counts, lines = draw.poisson(rate, (ticks, COUNT)), {}
    for number, line in enumerate(LINES):
        tick, symbol = np.nonzero(counts * (np.arange(COUNT) % len(LINES) == number))
        tick, symbol = (np.repeat(each, counts[tick, symbol]) for each in (tick, symbol))
        within = np.arange(len(tick)) - np.searchsorted(tick, tick)
        lines[line] = dict(tick=tick, symbol=symbol, price=prices[tick, symbol] + within % 3,
                           time=first * 10**9 + tick * TICK_NS + TICK_NS // 2 + within)
    return lines


def bulk(serial):
    """A large change of the book `big`, which is enough to have trades folded all the time."""
    draw = random.Random(serial)
    return {f"J{draw.randrange(6000)}": draw.choice([0, serial, serial]) for _ in range(draw.choice([5, 30, 400, 2500]))} | {"LAST": serial}


def sum_of(positions):
    return hashlib.md5(json.dumps(sorted((name, int(value)) for name, value in positions.items() if value)).encode()).hexdigest()


# What follows is for wide.py: a market with halts, closes, splits and wide spreads.
def wide_splits(seed, seconds):
    draw = random.Random(seed)
    return [(symbol, 75 + 9 * n, *draw.choice([(2, 1), (1, 5), (3, 2), (21, 20)])) for n, symbol in enumerate(draw.sample(range(150), min(60, seconds // 9)))]


def wide_source(seed, first, seconds):
    import numpy as np
    lines, draw = plain_source(seed, first, seconds), np.random.default_rng(seed + 1)
    heard = np.ones((seconds * 10, COUNT), bool)
    for _ in range(seconds // 2):
        at = draw.integers(300, seconds * 10)
        heard[at:at + draw.choice([30, 120, 400, 1500]), draw.integers(COUNT)] = False
    for _ in range(seconds // 40):
        at, sector = draw.integers(600, seconds * 10), 24 * draw.integers(8)
        heard[at:at + draw.choice([60, 200, 900]), sector:sector + 24] = False
    for start in range(240 + (COUNT - 240) // 2, COUNT, 20):  # These come and go.
        heard[(np.arange(seconds * 10) + draw.integers(3000)) % 2200 > draw.choice([100, 500, 1200]), start:start + 20] = False
    for at in range(1100, seconds * 10, 700):
        heard[at:at + draw.choice([30, 80, 140, 140, 450]), 3:] = False
    for line, own in lines.items():
        kept = heard[own["tick"], own["symbol"]]
        own = lines[line] = {name: column[kept] for name, column in own.items()}
        for symbol, second, shares, per in wide_splits(seed, seconds):
            after = (own["symbol"] == symbol) & (own["tick"] >= second * 10)
            own["price"][after] = own["price"][after] * per // shares
        odd = draw.random(len(own["price"]))
        own["price"] = np.where(odd > 0.99993, own["price"] * 2, own["price"])
        own["ask"] = own["price"] + np.where(odd < 0.01, own["price"] // 8, np.where(odd < 0.013, own["price"] // 900, 0))
    return lines


plain_source = source
if os.environ.get("WIDE"):
    source = wide_source
