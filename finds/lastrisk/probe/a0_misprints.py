from risk_rig import *
import random
cluster, start = Cluster(), int(time.time()) - 2000
feed = client.Feed(str(cluster.file), every_version=True)
R = random.Random(1); P = {}; D = {}
for i in range(150):
    at, to = R.randrange(20, 500), R.choice([100, 100, 50, 120, 200])
    true = [100 if t < at else to for t in range(800)]
    bad, eps = list(true), []
    for _ in range(R.randint(1, 3)):
        t, n, p = R.randrange(20, 600), R.choice([1, 1, 3, 30]), R.choice([1, 10, 50, 100, 120, 200, 1000])
        if abs(t - at) > 35 and all(abs(t - e[0]) > 35 for e in eps):
            bad[t:t + n] = [p] * n; eps.append((t, n, p))
    P[f"T{i}"], P[f"B{i}"], D[i] = true, bad, (at, to, sorted(eps))
def play(seconds):
    for t in seconds:
        feed.send_many([*P, "O"], [p[t] for p in P.values()] + [100 + t % 2 / 100], times_ns=[(start + t) * 10**9 + 10**8] * (len(P) + 1))
    feed.heartbeat((start + t + 1) * 10**9); feed.flush()
    wait(lambda: cluster.ask("GET", "/v1/range")[1].get("last") == start + t + 1)
play(range(10))
for k in range(0, 150, 5):
    cluster.must("PUT", f"/v1/books/b{k}", {"positions": {f"{x}{i}": 1e6 for x in "TB" for i in range(k, k + 5)}})
play(range(10, 800))
g = {}
for k in range(0, 150, 5):
    g |= {it["symbol"]: round(it["gain"]) for it in cluster.must("GET", f"/v1/pnl?book=b{k}&from={start + 10}")["books"][0]["names"]}
bad = [(D[i], g.get(f"T{i}", 0), g.get(f"B{i}", 0)) for i in D if abs(g.get(f"T{i}", 0) - g.get(f"B{i}", 0)) > 1e4]
verdict(bad, f"{len(bad)} of 150 differ, of {len(g)} gains: {bad[:2]}")
