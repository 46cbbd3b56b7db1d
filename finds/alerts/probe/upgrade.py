import firm_rig
from alerts_rig import *
NEW=firm_rig.COMOVE
firm_rig.COMOVE=OLD
c = Cluster(secure=True); c.market()
ann,bob=c.user("ann"),c.user("bob")
for i in range(30): c.must("PUT", f"/v1/books/b{i}", {"positions": {"A0": 1e6, "B0": 1e6, "C0": 1e6}}, who=bob)
c.must("PUT", "/v1/books/own", {"positions": {"A0": 1e6, "B0": 1e6, "C0": 1e6}}, who=ann)
for n,r in {"share":{"when":"share","above":.9},"dev":{"when":"pnl","deviations":15},"ev":{"when":"event","symbols":["ZZ"]}}.items(): c.must("PUT", f"/v1/rules/{n}", r, who=ann)
time.sleep(5); print(c.publishers)
for prog in NEW, OLD:
  for h in c.hosts[::1 if prog==NEW or "fwd" in sys.argv else -1]:
    firm_rig.COMOVE=prog
    own=[n for n in c.nodes if c.nodes[n]["host"]==h]
    c.signal(signal.SIGTERM,*own); [c.running[n].wait() for n in own]; c.start(*own)
    print(status(c,"--wait",30,"--expect","ready")); time.sleep(20 if any("publ" in n for n in own) else 3); show(c, f"{h} {prog[-15:]}", who=ann)
print({n:p.poll() for n,p in c.running.items() if p.poll() is not None})
