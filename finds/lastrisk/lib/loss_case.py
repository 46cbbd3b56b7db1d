"""A few names lose 8% while the market counts as closed. Rules in deviations watch them."""
import firm_rig
from alerts_rig import *


class Thin(Market):
    def tick(self, second):
        self.silent = {name for at, name in enumerate(self.prices) if at % 4 != second % 4}
        return super().tick(second)


def run(first, then=None, kind="dead", flags=("--trading-time",), trigger=True, rest=0):
    firm_rig.COMOVE = first
    c = Cluster(*flags)
    if then:
        firm_rig.COMOVE = then
        for host in c.hosts[::-1]:
            own = [name for name, node in c.nodes.items() if node["host"] == host]
            c.signal(signal.SIGTERM, *own), [c.running[name].wait() for name in own], c.start(*own)
        c.run("status", "--wait", 30, "--expect", "up")
    few = Thin(c, names("F", 24), line="few", seed=2) if kind == "thin" else Market(c, names("F", 4), line="few", seed=2)
    stocks = Market(c, names("ABC", 20), line="stocks")
    main, others = (few, []) if kind == "thin" else (stocks, [few])
    now = int(time.time())
    with client.Feed(str(c.file), line=main.line, history=True) as feed:
        for second in [s for ago in (2, 1) for s in range(now - ago * DAY - 700, now - ago * DAY + 600)] + [*range(now - 150, now)]:
            for market in main, *others:
                market.send(feed, second, market.tick(second))
    [m.play() for m in (main, *others)]
    wait(lambda: is_live(c))
    time.sleep(rest)
    for at in range(4):
        c.must("PUT", f"/v1/books/f{at}", {"positions": {f"F{at}": 1e6}})
    put = round(time.time() - T0)
    c.must("PUT", "/v1/rules/losing", {"when": "pnl", "deviations": 8})
    time.sleep(7)
    before = notices(c)
    if kind == "dead" and trigger:
        stocks.stop()
    time.sleep(14)
    few.move(names("F", 4), 0.92)
    time.sleep(16)
    alerted = sorted(a["book"] for a in c.alerts() if a["kind"] == "pnl")
    told = [each for each in notices(c) if each[0] == "interrupted"]
    gains = [round(c.must("GET", f"/v1/pnl?book=f{at}&from={now}")["total"]["gain"]) for at in range(4)]
    verdict(len(alerted) < 4 and not told, f"gains {gains}; alerts {alerted}; notices {told}; before {before}; status {status(c)}")
