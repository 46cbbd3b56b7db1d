from books_rig import *
from machines_rig import SmallDisks
use(OLD)
c = SmallDisks(420,edit=lambda t:t)
want={f"b{i}":{f"Z{j}":j+i+1 for j in range(2000)} for i in range(50)}
for b,p in want.items(): c.must("PUT",f"/v1/books/{b}",{"positions":p})
feed = c.launch("gen", "gen", "--cluster", c.file, "--profile", "small", "--rate", 80_000, "--history", 0, "--start", int(time.time()) - 6000)
wait(c.full, 200); feed.kill()
def check(w):
    for p in c.publishers: c.kill(p); c.start(p)
    c.ready()
    bad=[(b,s) for b in want for s,a in [c.ask("GET",f"/v1/books/{b}")] if s!=200 or a["positions"]!=want[b]]
    print(w,len(bad),bad[:2],c.used_mb(),[len(list((c.dir/g).glob("attach*"))) for g in c.gateways],flush=True)
c.file.write_text(c.file.read_text().replace("\nretention_bytes = 0", "\nretention_bytes = 150000000"))
use(NEW)
for g in c.gateways: c.kill(g); c.start(g); time.sleep(2)
print("stores",c.stores_again(40)); check("gateways new")
use(OLD)
for g in c.gateways: c.kill(g); c.start(g); print(c.run("status","--wait",30,"--expect","ready",check=False).returncode)
check("back")
f=Feeder(c); f.at=int(time.time())-2000
use(NEW)
for n in c.nodes: c.kill(n); c.start(n); c.run("status","--wait",30,"--expect","ready",check=False)
print(c.run("upgrade","finish",check=False).said)
for _ in range(15): f()
check("finished")
