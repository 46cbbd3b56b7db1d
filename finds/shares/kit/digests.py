"""Residual and plain windows stored by 0.8.0, read after an upgrade; then format 8 against its file, with gateways restarted."""
from books_rig import *
home=folder(); draw=np.random.default_rng(1); symbols,start=names("ABCD",15),1_688_650_200
prices=np.full(60,100.0); H="ts,symbol,bid,ask\n"; days=[]
for day in range(5):
  for half in (0,1):
    rows=[]
    for minute in range(half*100,half*100+100):
        prices*=1+np.repeat(draw.normal(0,1e-3,4),15)+draw.normal(0,1e-3,60)
        rows+=[f"{start+day*DAY+minute*60+30},{s},{p:.4f},{p:.4f}\n" for i,(s,p) in enumerate(zip(symbols,prices)) if not(i<8 and 20+i*7<minute<150+i*9) and not (i==9 and (day,minute)>(0,20))]
    days.append("".join(rows)); (home/f"d{len(days)}.csv").write_text(H+days[-1])
(home/"all.csv").write_text(H+"".join(days))
fresh="fresh" in sys.argv
use(NEW if fresh else OLD)
flags=("--step","60","--trading-time")
c=Cluster(*flags,"--view","unwinds,residual",edit=(lambda t:t.replace("\nwindow = 30","\nwindow = 300",1)) if fresh else None)
read=lambda d:{r["version"]:(r["digest"],r["edges"]) for r in map(json.loads,d.stdout.splitlines()) if "digest" in r}
def cmp(n,a,d):
    b=read(d); print(n,"rc",d.returncode,len(a),len(b),"differ",sum(a[v]!=b[v] for v in a if v in b),d.stderr[-200:],flush=True)
def look(n,base):
    cmp(n+" export",base,c.run("export","results","--view","unwinds",check=False))
    cmp(n+" replay",base,c.run("replay","--view","unwinds","--json",check=False))
    cmp(n+" replay --residual",base,c.run("replay","--residual","--json",check=False))
    cmp(n+" replay 0.7",o7,c.run("replay","--residual","--threshold",.55,"--json",check=False))
print(re.findall(r"(?m)^(?:max_gap|window|list_reach|min_moves).*",c.file.read_text()))
if fresh:
    for i in range(1,11):
        c.run("feed",home/f"d{i}.csv")
        if i in(1,3,4) and not CONTROL: c.kill(*c.gateways); c.start(*c.gateways); c.ready()
    time.sleep(3)
    cmp("file2",read(c.run("export","results","--view","unwinds")),comove("replay",home/"all.csv",*flags,"--min-moves",5,"--residual","--json",check=False))
    a,b=read(c.run("export","results","--view","unwinds")),read(comove("replay",home/"all.csv",*flags,"--min-moves",5,"--residual","--json")); print([((v-start)//DAY,(v-start)%DAY//60,a[v][1],b[v][1]) for v in a if a[v]!=b[v]][:8])
    sys.exit()
for i in range(1,6): c.run("feed",home/f"d{i}.csv")
time.sleep(2); base=read(c.run("export","results","--view","unwinds")); o7=read(c.run("replay","--residual","--threshold",.55,"--json",check=False)); look("old",base)
use(NEW); c.kill(); c.start(*c.nodes); c.ready(); look("new7",base)
c.run("feed",home/"d6.csv"); print(c.run("upgrade","finish").said)
for i in range(7,11): c.run("feed",home/f"d{i}.csv")
time.sleep(2); look("new8",base); look("all",read(c.run("export","results","--view","unwinds")))
