from books_rig import *
c = Cluster(edit=lambda t: limited(t).replace("retention_quote_bytes = 0","retention_quote_bytes = 200000000") if "thin" in sys.argv else limited(t)); feed=Feeder(c); feed()
sy = wait(lambda: c.ask("GET", "/v1/symbols")[1].get("symbols")); r=random.Random(5)
B=[f"b{i}" for i in range(40)]; model={}; snaps=[]; born={}
pos=lambda n:{s:r.randrange(1,10**6) for s in r.sample(sy,min(n,len(sy)))}
def check():
    restart(c,*c.publishers); first=feed.first(); n=0; bad=[]
    for v,m in snaps:
        if v<first: continue
        for b,(p,bn) in m.items():
            if b in model and born[b]==bn:
                s,a=c.ask("GET",f"/v1/books/{b}?version={v}"); n+=1
                if s!=200 or a["positions"]!=p: bad.append((b,v-first,s,str(a)[:120]))
        s,a=c.ask("GET",f"/v1/pnl?from={max(first,v-30)}&to={v}")
        if s!=200 or a["lost"]: bad.append((v-first,s,str(a.get("lost",a))[:150]))
    print(first-feed.began,n,len(bad),bad[:3],[len(list((c.dir/g).glob("attach*"))) for g in c.gateways],flush=True)
for k in range(36):
    for b in B:
        if b in model and r.random()>1/(1+B.index(b)/3): continue
        op=r.choice("pettcCd") if b in model else "p"
        if op in "pe":
            if b not in model: born[b]=k
            model[b]=pos(30) if op=="p" else {}; c.must("PUT","/v1/books/"+b,{"positions":model[b]})
        elif op=="d": c.must("DELETE","/v1/books/"+b); del model[b]
        else:
            d=pos(r.choice([3,300])); model[b]=model[b]|d
            c.must("PATCH","/v1/books",{"books":{b:d}}) if op=="t" else c.must("PATCH","/v1/books/"+b,{"positions":d})
    feed(); feed.settle(); snaps.append((feed.at-3,{b:(p,born[b]) for b,p in model.items()}))
    if k in (20,28):
        g=c.gateways[k%3]; c.kill(g); shutil.rmtree(c.dir/g); c.start(g); c.run("status","--wait",60,"--expect","ready")
    if k>12 and k%5==0: check()
