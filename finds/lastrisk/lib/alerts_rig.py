"""Rules of every kind, and a market with earlier days."""
from risk_rig import *

OLD = "/work/team/builds/0.8.0/comove"
T0 = time.time()


def status(c, *words):
    done = c.run("status", *words, check=False)
    return done.returncode, [line.strip() for line in done.said.splitlines() if "RULES" in line or "CANNOT" in line]


def notices(c, **more):
    return [(a["kind"], a["rule"], a.get("reason"), a["version"] - int(T0)) for a in sorted(c.alerts(**more), key=lambda a: int(a["id"]))]


def show(c, what, **more):
    print(f"{time.time() - T0:4.0f} {what}: {notices(c, **more)} status {status(c)}", flush=True)


def all_rules(c, lists=True):
    c.must("PUT", "/v1/books/alpha", {"positions": {"A0": 1e6, "B0": 1e6, "C0": 1e6}})
    rules = {"dev": {"when": "pnl", "book": "alpha", "deviations": 12}, "amount": {"when": "pnl", "above": 200000, "steps": 3},
             "devall": {"when": "pnl", "deviations": 12}, "share": {"when": "share", "above": 0.95},
             "sens": {"when": "sensitivity", "above": 1e9}, "move": {"when": "move", "above": 50}, "crowd": {"when": "crowd", "size": 400},
             "event": {"when": "event", "symbols": ["ZZZ"]}}
    if lists:
        c.must("PUT", "/v1/views/mine", {"symbols": names("AB", 8)})
        rules |= {"lshare": {"when": "share", "above": 0.95, "view": "mine"}, "levent": {"when": "event", "view": "mine", "symbols": ["ZZZ"]}}
    for name, rule in rules.items():
        if (answer := c.ask("PUT", f"/v1/rules/{name}", rule))[0] >= 300:
            print(name, answer)


def usual_evening(c, close_in):
    """Stocks that close at that time each day, and futures that go on. Both are live on return."""
    futures, stocks = Market(c, names("F", 3), line="futures", seed=2), Market(c, names("ABC", 20), line="stocks")
    close = int(time.time()) + close_in
    with client.Feed(str(c.file), line="stocks", history=True) as feed:
        for ago in (3, 2, 1):
            for second in range(close - ago * DAY - 200, close - ago * DAY + 200):
                for market in [futures] + [stocks] * (second < close - ago * DAY):
                    market.send(feed, second, market.tick(second))
        for second in range(close - 200, int(time.time())):
            for market in futures, stocks:
                market.send(feed, second, market.tick(second))
    stocks.play(), futures.play()
    wait(lambda: is_live(c))
    return stocks, futures, close


def until(when):
    time.sleep(max(0, when - time.time()))
