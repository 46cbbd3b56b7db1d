"""A residual view still has other digests and edges in a cluster than `replay` gives for its file, if the cluster's own window is not the replay's.

Promise: G8, M10; the changelog's "Residual views and usual figures no longer depend on `list_reach` or on other views". 0.8.0 differs too, by the reach.
Trigger: one stock stops trading, and the cluster has `--window 30` for its first view. With "control" it has the default.
Cause: Listings::count_quoted (84b58187) counts over settings.window(), which is the first view's. A file's replay has no flag for it beside the residual view's.
"""
from risk_rig import *

home = folder()
draw = np.random.default_rng(1)
symbols, start = names("ABCD", 15), 1_688_650_200
prices = np.full(len(symbols), 100.0)
rows = ["ts,symbol,bid,ask"]
for day in range(3):
    for minute in range(390):
        prices *= 1 + np.repeat(draw.normal(0, 1e-3, 4), 15) + draw.normal(0, 1e-3, len(symbols))
        is_gone = (day, minute) >= (0, 20)
        rows += [f"{start + day * DAY + minute * 60 + 30},{s},{p:.4f},{p:.4f}" for s, p in zip(symbols[is_gone:], prices[is_gone:])]
(home / "bars.csv").write_text("\n".join(rows) + "\n")

flags = ("--step", "60", "--trading-time")
first = () if "control" in sys.argv[2:] else ("--window", "30")
up = subprocess.Popen([COMOVE, "up", "--data", home / "data", "--searchers", "1", *flags, *first, "--view", "unwinds,residual"],
                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(up.terminate)
own = ("--cluster", wait(lambda: (home / "data/cluster.toml").exists() and home / "data/cluster.toml"))
comove("status", "--wait", 40, "--expect", "up", *own)
comove("feed", home / "bars.csv", *own)
read = lambda done: {r["version"]: r for r in map(json.loads, done.stdout.splitlines()) if "digest" in r}
live = read(comove("export", "results", "--view", "unwinds", *own))
file = read(comove("replay", home / "bars.csv", *flags, "--residual", "--json"))
if live.keys() != file.keys() or any(r["missing_lines"] or r["late_quotes"] for r in live.values()):
    raise RuntimeError("the cluster did not compute every version of the file")
differ = lambda field: sum(live[v][field] != file[v][field] for v in live)
verdict(differ("digest") > 0, f"of {len(live)} versions, {differ('digest')} differ in their digest and {differ('edges')} in their number of edges")
