import firm_rig
from limits_rig import *
NEW = firm_rig.COMOVE; firm_rig.COMOVE = "/work/team/builds/0.8.0/comove"
table = folder() / "names.csv"; table.write_text("symbol,name,sector,aliases\nA0,First,Energy,A0.N\n")
c = Big("--publishers", 3, "--names", table, secure=True)
c.market(); ann = c.user("ann", "read,create,operate"); hook = Webhook()
c.must("PUT", "/v1/destinations/h", hook.body, who=ann)
def ask(method, path, body=None, seen=False):
    for at in itertools.cycle(random.sample([1, 2, 3], 3)):
        try:
            h = {"Seen-Revision": str(c.must("GET", "/v1/views?limit=1", who=ann, at=at)["revision"])} if seen else {}
            s, a = c.ask(method, path, body, who=ann, at=at, headers=h); st[s] += 1
            if s < 300: return a
            if s not in (401, 412, 429, 503): errors.append((method, path, s, a)); return a
        except (OSError, http.client.HTTPException, RuntimeError): st[0] += 1
        time.sleep(0.05)
import itertools
st, errors, stop, truth = collections.Counter(), [], threading.Event(), {}
for b in range(6):
    truth[b] = {f"A{i}": 1e6 for i in range(12)}; ask("PUT", f"/v1/books/b{b}", {"positions": truth[b]})
ask("PUT", "/v1/books/still", {"positions": {"B0": 1e6}})
ask("PUT", "/v1/views/l", {"symbols": [f"A{i}" for i in range(12)]})
for n, r in {"s": {"when": "share", "above": 0.5, "book": "still"}, "e": {"when": "share", "above": 0.9}, "p": {"when": "pnl", "above": 300, "steps": 2}, "v": {"when": "event", "view": "l"}, "m": {"when": "move", "above": 2}}.items():
    ask("PUT", f"/v1/rules/{n}", r | {"to": ["h"]})
def trader(b):
    d = random.Random(b)
    for n in itertools.count(1):
        if stop.is_set(): return
        t = {d.choice(["A0.N", "A1", *(f"N{i}" for i in range(300 if b else 9))]): d.choice([0, n]) for _ in range(8)}
        if b == 5: t |= {f"LONG{i:020}": n for i in range(1500)}
        own = {k.replace(".N", ""): v for k, v in t.items()}
        k = d.random()
        if k < 0.02: ask("PUT", f"/v1/books/b{b}", {"positions": t}, True); truth[b] = {}
        elif k < 0.1: ask("PATCH", f"/v1/books/b{b}", {"positions": t}, True)
        else: ask("PATCH", "/v1/books", {"books": {f"b{b}": t}, "stream": f"s{b}", "sequence": n}, True)
        truth[b] = {k: v for k, v in (truth[b] | own).items() if v}
        if d.random() < 0.2 and (got := ask("GET", f"/v1/books/b{b}").get("positions")) != truth[b]: errors.append(("wrong", b, n, phase))
        time.sleep(0.02)
phase = "old"
threads = [threading.Thread(target=trader, args=(b,), daemon=True) for b in range(6)]
[t.start() for t in threads]; time.sleep(4)
marks=[]
def install(program, host):
    marks.append((round(time.time(),1), phase))
    names = [n for n in c.nodes if c.nodes[n]["host"] == host]
    c.signal(signal.SIGTERM, *names); [c.running[n].wait(30) for n in names]
    firm_rig.COMOVE = program; c.start(*names); c.run("status", "--wait", 60, "--expect", "ready"); time.sleep(4)
OLD = firm_rig.COMOVE
for program, host in [(NEW, 0), (NEW, 1), (NEW, 2), (OLD, 0), (OLD, 1), (OLD, 2), (NEW, 2), (NEW, 1), (NEW, 0)]:
    phase = (program == NEW, host); install(program, c.hosts[host])
phase = "finish"; said = c.run("upgrade", "finish").said; time.sleep(8); install(NEW, c.hosts[0]); stop.set(); [t.join() for t in threads]
time.sleep(3)
wrong = [(b, at) for b in truth for at in (1, 2, 3) if c.must("GET", f"/v1/books/b{b}", who=ann, at=at)["positions"] != truth[b]]
alerts = c.alerts(who=ann)
kinds = collections.Counter((a["rule"] or "")[:1] + ":" + a["kind"] + ":" + a.get("reason", "") for a in alerts)
undelivered = {a["id"] for a in alerts[:-5]} - {a["id"] for a in hook.alerts}
still = [a["kind"] for a in alerts if (a["rule"] or "").startswith("s@")]
logs = collections.Counter(re.sub(r"[\d.:-]+", "#", l)[:110] for n in c.nodes for l in c.log(n).splitlines() if re.search("error|critical|invariant", l))
res=c.ask("GET", f"/v1/results?from={int(marks[0][0])}&to={int(time.time())-3}", who=ann)
extra=str({k:(len(v) if k=="results" else v) for k,v in res[1].items()})+str(marks)+str([(a["kind"],a["version"],a.get("since"),a.get("reason"),a.get("view"),a["id"]/1e6) for a in alerts if not a["rule"]])
text = extra+f"{said} wrong {wrong} errors {errors[:5]} dead {c.dead()} {dict(st)} {dict(kinds)} still {still} undelivered {len(undelivered)} {dict(logs)}"
open("/tmp/catalog_s/rolling.txt", "a").write(text + "\n")
verdict(bool(wrong or errors or c.dead()), text)
