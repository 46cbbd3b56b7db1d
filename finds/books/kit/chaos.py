from record8_rig import *
import collections
table = folder() / "names.csv"
table.write_text("symbol,name,sector,aliases\n"+"".join(f"A{i},N{i},Energy,A{i}.N\n" for i in range(3)))
import firm_rig
if "f7" in sys.argv: firm_rig.COMOVE="/work/team/builds/0.8.0/comove"
c = CutCluster("--names", table,"--publishers",2); c.market()
if "f7" in sys.argv:
    firm_rig.COMOVE=sys.argv[1]
    for n in c.nodes: c.kill(n)
    c.start(*c.nodes); c.ready()
S=[f"A{i}" for i in range(5)]; end=time.time()+80; stats=collections.Counter(); bad=[]
def worker(w):
    r=random.Random(w+int(end)); books=[f"w{w}b{i}" for i in range(2)]; n=0; seq=0; hist=[]
    ok={(b,s):{1} for b in books for s in S}
    for b in books: c.must("PUT","/v1/books/"+b,{"positions":dict.fromkeys(S,1)})
    def ask(m,p,body=None,h=()):
        l=c.link(r.choice([1,2]),timeout=r.choice([.3,.3,1.5]))
        try: return c.ask(m,p,body,link=l,headers=h)
        except (OSError,http.client.HTTPException): return 0,{}
        finally: l.close()
    def check(b):
        s,a=ask("GET","/v1/books/"+b)
        if s!=200: return
        stats["reads"]+=1
        for x in S:
            v=a["positions"].get(x,0)
            if v not in ok[b,x] or x+".N" in a["positions"]: bad.append((b,x,v,set(ok[b,x]),[h for h in hist if (b,x) in h[3]][-5:])); ok[b,x].add(v)
    seen=None
    while time.time()<end:
        if seen is None or r.random()<.5:
            s,a=ask("GET","/v1/views?limit=1")
            if s!=200: continue
            seen=a["revision"]
        n+=1; b=r.choice(books); kind=r.choice("ttuupcs"); sp=lambda d:{(k+".N" if k<"A3" and r.random()<.5 else k):v for k,v in d.items()}
        val=lambda x: r.choice([0,n+1,n+1,min(ok[b,x])])
        d={x:val(x) for x in r.sample(S,r.randint(1,3))}; pad={f"P{r.randrange(3000)}":n for _ in range(r.choice([0,0,0,100,2000]))}
        if kind=="s": d={x:min(ok[b,x]) for x in d}; pad={}
        sets={(b,x):v for x,v in d.items()}; h={"Seen-Revision":seen}
        if kind in "tu":
            seq+=1; s,a=ask("PATCH","/v1/books",{"books":{b:sp(d)|pad}}|({"stream":f"s{w}-{r.randrange(3)}","sequence":seq} if kind=="t" else {}),h)
        elif kind=="p": sets={(b,x):d.get(x,0) for x in S}; s,a=ask("PUT","/v1/books/"+b,{"positions":sp(d)|pad},h)
        else: s,a=ask("PATCH","/v1/books/"+b,{"positions":sp(d)|pad},h)
        stats[s]+=1; hist.append((kind,s,seen,sets,a.get("revision"))); del hist[:-60]
        for k,v in sets.items():
            if s==200: ok[k]={v}
            else: ok[k].add(v)
        if s==412: seen=None
        check(r.choice(books)); time.sleep(.01)
ts=[threading.Thread(target=worker,args=(w,)) for w in range(10)]; [t.start() for t in ts]
time.sleep(2)
while time.time()<end-5:
    f=random.choice(["cut","cut","stop","stop","kill"]); n=random.choice(c.gateways+c.publishers*2)
    if f=="cut":
        with contextlib.suppress(subprocess.CalledProcessError), c.cut_off(): time.sleep(random.uniform(.4,2))
    elif f=="stop": c.signal(signal.SIGSTOP,n); time.sleep(random.uniform(.4,2)); c.signal(signal.SIGCONT,n)
    else: c.kill(n); c.start(n); time.sleep(1)
    time.sleep(random.uniform(.5,1.5))
    dead=[n for n,p in c.running.items() if p.poll() is not None]
    if dead: print("DEAD",dead,c.log(dead[0])[-800:]); break
[t.join() for t in ts]
for x in bad[:5]: print(x)
verdict(bad,f"{len(bad)} {dict(stats)}")
