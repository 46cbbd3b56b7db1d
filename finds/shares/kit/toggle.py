"""Shares come and go amid trades, folds and restarts. Private positions are named P*, and a reader must never see one, nor miss the share's first version."""
from books_rig import *
c=Cluster("--publishers",2,secure=True); c.market(); ann,bob=c.user("ann"),c.user("bob"); R=random.Random(1)
V0=c.must("GET","/v1/latest",who=ann)["version"]; end=time.time()+45; bad=[]; n=[0]
def run(b):
    U=f"/v1/books/{b}"; c.must("PUT",U,{"positions":{"A0":1000}},who=ann); at=lambda:R.randint(1,2); k=0
    def trade(p):
        st,x=c.ask("PATCH","/v1/books",{"books":{b:p}},who=ann,at=at())
        if st>=300: raise RuntimeError((st,x))
    while time.time()<end:
        for _ in range(R.randint(1,4)): k+=1; trade({"C1":7e6+k,**{f"P{i}":k for i in range(200)}}); time.sleep(R.random()*.6)
        clear={"C1":0,**{f"P{i}":0 for i in range(200)}}; body={"shares":[R.choice(["user:bob","everyone","manage:user:bob"])]}
        if R.random()<.5: trade(clear)
        else: body["positions"]=clear
        fv=c.must("PATCH",U,body,who=ann,at=at())["first_version"]
        for _ in range(R.randint(1,5)):
            trade({f"Q{i}":R.random() for i in range(300)}); time.sleep(R.random()*.7)
            for p in [f"/v1/pnl?book={b}@user:ann&names=2000",f"/v1/pnl?book={b}@user:ann&names=2000&from={V0}&to={fv-R.randint(0,3)}",f"{U}@user:ann?version={fv-R.randint(0,4)}",f"/v1/pnl?book={b}@user:ann&from={fv-2}&to={fv-2}"]:
                st,x=c.ask("GET",p,who=bob,at=at()); n[0]+=1; s=json.dumps(x.get("positions",x.get("books")))
                if re.search(r'"P\d|"C1"|700\d{4}[,.}]',s) and st==200 and re.search(r'"P\d|"C1"|"gross": 70',s) or st not in(200,404): bad.append((p,fv,st,str(x)[:200]))
                if p.endswith("2000") and st==200 and x["books"][0].get("from")!=min(fv-1,x["to"]): bad.append(("from",fv,x["to"],x["books"][0].get("from")))
        c.must("PATCH",U,{"shares":[]},who=ann,at=at())
ts=[threading.Thread(target=run,args=(f"b{i}",)) for i in range(6)]; [t.start() for t in ts]; [t.join() for t in ts]
print(n,len(bad),bad[:5])
