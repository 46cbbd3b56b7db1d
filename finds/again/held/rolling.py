import firm_rig
from browser_rig import *
from operator_tools_rig import *
NEW,OLD=sys.argv[1],"/work/team/builds/0.8.0/comove"
def use(p): firm_rig.COMOVE=p
use(OLD); c=Cluster(); a,b=folder(),folder(); c.run("archive","set","--to",a,"--to",b,"--every",1); c.market()
c.launch("oldwatch","watch","--json","--position",c.dir/"o.json","--cluster",c.file)
use(NEW); both=followers(c); time.sleep(2)
def roll(p):
    for h in c.hosts:
        ns=[n for n in c.nodes if c.nodes[n]["host"]==h]
        c.signal(signal.SIGTERM,*ns); [c.running[n].wait(10) for n in ns]
        use(p); c.start(*ns); use(NEW); c.ready(); time.sleep(1)
        for q in OLD,NEW:
            use(q); d=c.run("backup","--to",folder(),check=False); print(h,q[-14:],"backup",d.returncode,d.said[-150:] if d.returncode else "",flush=True)
roll(NEW); roll(OLD); roll(NEW); print(c.run("upgrade","finish").said); time.sleep(2)
c.signal(signal.SIGTERM,*c.nodes); [c.running[n].wait(10) for n in c.nodes]; c.start(*c.nodes); c.ready(); time.sleep(6)
print(c.run("backup","--to",folder()).said, comove("archive","verify","--from",a).said)
for n in "oldwatch","watch","follow":
    v=[e["version"] for e in said(c,n) if e["type"]=="result"]
    print(n,"age",round(time.time()-v[-1]),"dups",len(v)-len(set(v)),"missing",v[-1]-v[0]+1-len(set(v)),"void",void_kept(c,n),[e for e in said(c,n) if e["type"] in("restored","skipped")])
print("feed",c.feed.poll())
