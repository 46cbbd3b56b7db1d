"""Rules that are within the documented limits, and fire together, make the gateways abort, and again at each start.

Promises: K8 (books-and-alerts.md, Limits: 100,000 rules, half for one owner), and configuration.md (`groups` may be 100).
Trigger: with `groups = 100`, two users have 38,500 rules on `move` each. 100 groups of 32 jump in one second, as in a crash.
The cluster has one gateway and one publisher, only to spare memory: about 11 GB as it is. Every gateway makes the same checkpoint.
Cause: a rule's state has 32 names for each group in breach (note_breaches, src/engine/exposure/causes.cpp). States are in
Room::kCluster, which "its writers bound", so Catalog::decide admits any amount. No writer bounds these. budget.hpp
(src/server/roles/gateway/state) counts on 32 MiB, Ledger::fits_checkpoint does not look at the catalog, and save_checkpoint
(src/server/log/replicated_log.cpp) asserts the bound.
With "control" the rules' limit is one that no group passes.
"""
from firm_rig import *
from review_bulk_rig import in_parallel

import firm_rig
NEW = firm_rig.COMOVE; firm_rig.COMOVE = "/work/team/builds/0.8.0/comove"
RULES = 38_500
c = Cluster("--gateways", 1, "--threshold", 0.9, secure=True,
            edit=lambda text: re.sub(r"(?m)^groups = .*\n", "", text).replace("[settings]\n", "[settings]\ngroups = 100\n"))
for spare in c.publishers[1:]:
    c.kill(spare)
ann = c.user("ann")
rule = {"when": "move", "above": 1e6 if CONTROL else 4}
made = sum(in_parallel(c, RULES, lambda i: ("PUT", f"/v1/rules/r{i}", rule), who=who, at=1) for who in [ann, c.user("bob")])

# 35 calm seconds, and then one in which each group jumps by nine deviations.
draw, end, rows = random.Random(1), int(time.time()), ["ts,symbol,bid,ask\n"]
prices = {(group, i): 100.0 for group in range(100) for i in range(32)}
for ago in range(35, -1, -1):
    moves = [draw.choice([-1e-3, 1e-3]) * (1 if ago else 9) for _ in range(100)]
    for group, i in prices:
        price = prices[group, i] = prices[group, i] * (1 + moves[group] + draw.gauss(0, 3e-5))
        rows.append(f"{end - ago - 0.5},G{group}N{i},{price:.4f},{price + .01:.4f}\n")
(c.dir / "quotes.csv").write_text("".join(rows))
c.launch("feed", "feed", c.dir / "quotes.csv", "--cluster", c.file)
gateway = c.gateways[0]
has_ended = lambda: c.running[gateway].poll() is not None
if not within(30 if CONTROL else 150, has_ended):
    verdict(False, f"with {made} rules the gateway runs on; its checkpoint has {(c.dir / gateway / 'checkpoint').stat().st_size >> 20} MiB")
first, said = c.running[gateway].poll(), c.log(gateway).strip().splitlines()[-1]
c.kill(c.publishers[0])
firm_rig.COMOVE = NEW
c.kill()
began = time.time()
c.start(*[n for n in c.nodes if n not in c.publishers[1:]])
up = within(120, lambda: has_ended() or c.ask("PUT", "/v1/books/x", {"positions": {"A": 1}}, who=ann)[0] in (200, 201))
took = time.time() - began
fin = c.run("upgrade", "finish", "--without", ",".join(c.publishers[1:]), check=False).said
time.sleep(25)
text = f"old ended {first}; new: up {up} in {took:.0f} s, ended {[n for n in c.nodes if c.running[n].poll() is not None]}, checkpoint {(c.dir / gateway / 'checkpoint').stat().st_size >> 20} MiB {fin}"
open("/tmp/catalog_s/large.txt", "w").write(text + "\n" + c.log(gateway)[-2500:] + c.log(c.publishers[0])[-2000:] + c.run("status", check=False).said)
verdict(has_ended(), text)
