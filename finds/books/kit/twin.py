from books_rig import *
table = folder() / "names.csv"; table.write_text("symbol,name,sector,aliases\nQQ,x,y,\n")
c = Cluster("--names", table); at=t0=int(time.time())-DAY
def timed(f):
    def g(*a,**k):
        t=time.time(); x=f(*a,**k)
        if time.time()-t>1: print("slow",str(a)[:70],round(time.time()-t,1))
        return x
    return g
c.must=timed(c.must); c.run=timed(c.run)
def feed():
    global at
    c.run("gen","--profile","small","--rate",3000,"--history",0,"--seconds",30,"--start",at+15); at+=45
    wait(lambda: (c.must("GET", "/v1/range")["last"] or 0) >= at - 1,10)
feed(); sy = wait(lambda: c.ask("GET", "/v1/symbols")[1].get("symbols"))[:3]; r=random.Random(3)
N=12; M=[{} for _ in range(N)]; aliased=False; snaps=[]
canon=lambda k:k.split("~")[0].removesuffix(".N").removesuffix(".O")
def tot(m):
    t={}
    for k,v in m.items(): t[canon(k)]=t.get(canon(k),0)+v
    return t
def step(first=False):
    for i,m in enumerate(M):
        for _ in range(r.choice([1,1,2])):
            op="p" if first else r.choice("pttttcc-")
            if op=="-": continue
            d={s+x:r.choice([0,1,1,1])*r.randrange(-9,10)*10**6 for s in r.sample(sy,2) for x in r.sample(["",".N",".O"],1 if aliased else r.choice([1,2]))}
            if r.random()<.25: d|={f"P{j}":r.randrange(1,9) for j in range(r.choice([40,9000]))}
            cd=set(map(canon,d))
            if op=="p": m.clear()
            if aliased:
                for k in [k for k in m if canon(k) in cd]: del m[k]
            m.update(d); t={k:v for k,v in tot(m).items() if op=="p" or k in cd}
            for b,x in ((f"a{i}",d),(f"t{i}",t)):
                c.must("PATCH","/v1/books",{"books":{b:x}}) if op=="t" else c.must("PUT" if op=="p" else "PATCH","/v1/books/"+b,{"positions":x})
    print(round(time.time()%1000),end=" ");feed(); snaps.append((at-1,[tot(m) for m in M]))
def check(w):
    bad=[];n=0
    for v,ms in snaps:
        for i,m in enumerate(ms):
            p=tot(c.must("GET",f"/v1/books/a{i}?version={v}")["positions"]); n+=1
            if {k:x for k,x in p.items() if x}!={k:x for k,x in m.items() if x}: bad.append(("pos",v-t0,i))
        for f in (t0+20,v-50):
            a=c.must("GET",f"/v1/pnl?from={f}&to={v}&limit=100"); g={b["name"]:b for b in a["books"]}
            for i in range(N):
                x,y=g.get(f"a{i}",{}),g.get(f"t{i}",{}); n+=1
                if any(abs(x.get(k,0)-y.get(k,0))>1 for k in("gain","net")): bad.append((f-t0,v-t0,i,x.get("gain"),y.get("gain"),x.get("net"),y.get("net")))
    print(w,n,len(bad),bad[:3],a["total"])
step(True)
for _ in range(9): step()
(c.dir / tomllib.loads(c.file.read_text())["names"]).write_text("symbol,name,sector,aliases\n"+"".join(f"{s},x,y,{s}.N|{s}.O\n" for s in sy))
restart(c,*c.publishers); aliased=True; print(c.must("GET","/v1/instruments")["instruments"][:1]); check("alias")
for _ in range(3): step()
check("after"); restart(c,*c.publishers); check("restart")
