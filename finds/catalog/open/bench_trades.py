from limits_rig import *
c = Big("--publishers", 3)
c.market()
c.many((("PUT", f"/v1/books/b{i}", {"positions": {f"S{j}": 1 for j in range(500)}}) for i in range(1000)), links=32)
out = []
def run(name, positions, books):
    d = random.Random(1); ms = []; st = collections.Counter(); end = time.time() + 5
    def sender(k):
        link = c.link(1 + k % 3); n = 0
        while time.time() < end:
            n += 1; body = collections.defaultdict(dict)
            for _ in range(10): body[f"b{int(books ** d.random()) - 1}"][positions(k, d)] = n
            t = time.time(); s = c.ask("PATCH", "/v1/books", {"books": body, "stream": f"{name}{k}", "sequence": n}, link=link)[0]
            ms.append(1e3 * (time.time() - t)); st[s] += 1
    with ThreadPoolExecutor(12) as p: list(p.map(sender, range(12)))
    ms.sort(); out.append(f"{name}: {2*st[200]}/s p50 {ms[len(ms)//2]:.0f} p99 {ms[len(ms)*99//100]:.0f} max {ms[-1]:.0f} {dict(st)}")
run("own", lambda k, d: f"S{k + 12 * d.randrange(40)}", 1000)
run("shared", lambda k, d: f"S{d.randrange(500)}", 1000)
run("one", lambda k, d: "S1", 1)
for n in 10, 45000:
    t = []
    for i in range(5): t.append(c.timed("PUT", "/v1/books/p", {"positions": {f"S{j}": i + 1 for j in range(n)}})[1])
    out.append(f"put{n} {sorted(t)[2]}")
verdict(False, " | ".join(out))
