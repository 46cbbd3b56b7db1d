"""Misprints, halts and trades, against the formula of spec/arithmetic.md written anew, by slices."""
from books_rig import *
seed=int(sys.argv[2]); R=random.Random(seed)
c=Cluster("--publishers",2); syms=names("A",10)+names("Z",6); wild=syms[:10]
WRONG=set()
feed=client.Feed(str(c.file),every_version=True); T0=int(time.time())-5000; T0-=T0%900
true=dict.fromkeys(syms,100.0); wrong={}; silent={}; sent={}; hist={b:[] for b in "pqr"}
def step(t,calm=False):
    q={}
    for s in syms:
        true[s]*=1+R.gauss(0,1e-3)
        if s in wild and not calm:
            x=R.random()
            if x<.01: silent[s]=t+R.choice([3,20,70,200])
            elif x<.015: true[s]*=R.choice([.8,1.3])
            elif x<.05 or s in wrong and x<.3: wrong[s]=R.choice([.01,.1,.5,.85,.93,1.12,2,10,100])
            elif x>.7: wrong.pop(s,0)
        if silent.get(s,0)<=t: q[s]=round(true[s]*wrong.get(s,1),4)
    WRONG.update((s,t+1) for s in wrong); sent[t+1]=q; feed.send_many(list(q),list(q.values()),times_ns=[t*10**9+3*10**8]*len(q))
def sync(t):
    feed.heartbeat(t*10**9); feed.flush(); wait(lambda:all(c.ask("GET","/v1/latest",at=a)[1].get("version",0)>=t for a in(1,2)))
t=T0
for t in range(T0,T0+40): step(t,True)
t+=1; sync(t); B=t
print({k:v for k,v in c.must("GET","/v1/cluster").items() if k not in("views",)}.__repr__()[:500])
for b in hist:
    p={s:R.randint(-3,3)*1e6 or 1e6 for s in wild}; hist[b].append((c.must("PUT",f"/v1/books/{b}",{"positions":p})["first_version"],p))
answers=[]; froms=[B]; end=time.time()+35
while time.time()<end and t<B+900:
    for _ in range(R.randint(1,6)): step(t); t+=1
    sync(t)
    for b in "pq":
        ch={s:R.randint(-3,3)*1e6 for s in R.sample(wild,3)}
        hist[b].append((c.must("PATCH",f"/v1/books/{b}",{"positions":ch},at=R.randint(1,2))["first_version"],hist[b][-1][1]|ch))
    if R.random()<.15: froms.append(R.randint(B,t-1))
    f=R.choice(froms); answers.append(c.must("GET",f"/v1/pnl?from={f}&names=20&book={R.choice('pqr')}",at=R.randint(1,2)))
for f in froms: answers.append(c.must("GET",f"/v1/pnl?from={f}&names=20")); answers.append(c.must("GET",f"/v1/pnl?from={f}&to={R.randint(f+1,t)}&names=20"))
G=int(os.environ.get("GAP",0)) or tomllib.loads(c.file.read_text()).get("settings",{}).get("max_gap")
print("gap",G,re.findall(r".*gap.*",c.file.read_text())); G=G or int(re.search(r"max_gap\D*(\d+)",c.file.read_text())[1])
ret=lambda r:2e7*(r-1)/(r+1)
cnt=lambda x,g:min(round(x/(1-x/2e7)),1e9) if g or abs(x)>1e6 else x
ch={s:[] for s in wild}
for s in wild:
    last=None
    for v in sorted(sent):
        if s in sent[v]:
            if last and sent[v][s]!=last[1]: ch[s].append((v,last[1],sent[v][s],v-last[0]>G))
            last=(v,sent[v][s])
def gain(b,s,f,to):
    val=lambda v:[p for fv,p in hist[b] if fv<=v][-1][s]
    vals={v:val(v) for v in range(f+1,to+1)}; cs={x[0]:x for x in ch[s]}; tot=0
    for lv in(1,2,3,-1,-2,-3):
        g=0; jumps=[]
        for v in range(f+1,to+1):
            if vals[v]/1e6/lv<1: jumps=[]; continue
            if v not in cs: continue
            _,p0,p1,isg=cs[v]; x=round(ret(p1/p0)); jumps=[j for j in jumps if v-j[0]<=300][-32:]; g0=g; g+=cnt(x,isg)
            for jv,jp,jg in jumps:
                w,y=abs(ret(p0/jp)),ret(p1/jp)
                if w>5e5 and abs(y)<=max(min(1e6,w/2),w/4): g=jg+cnt(round(y),False); break
            if abs(x)>1e6: jumps.append((v,p0,g0))
        tot+=g/10*(1 if lv>0 else -1)
    return tot
bad=n=0
for a in R.sample(answers[:-2*len(froms)],min(50,len(answers)-2*len(froms)))+answers[-8:]:
    for bk in a["books"]:
        nm=bk["names"]; got={x["symbol"]:x["gain"] for x in nm} if isinstance(nm,list) else nm
        for s in wild:
            e=gain(bk["name"],s,bk.get("from",a["from"]),a["to"]); n+=1
            if abs(e-got.get(s,0))>3000+1e-3*abs(e):
                bad+=1
                if bad<6: print("DIFF",bk["name"],s,a["from"]-B,a["to"]-B,round(e),got.get(s))
print(n,"compared",bad,"differ; steps",t-B)
for s in wild[:10]: print(s,"held throughout: gain %.2f"%(gain("r",s,B,t)/hist["r"][0][1][s]),"price x%.2f"%(ch[s][-1][2]/100),end=" | ")
print()
for s in wild:  # Episodes from a right price to the next, within 5 minutes, whose gain is far from the true move.
    good=[v for v in sorted(sent) if s in sent[v] and v>=B and (s,v) not in WRONG]
    for a,b in zip(good,good[1:]):
        if any(a<v<b and s in sent[v] for v in range(a,b)):
            g=(gain("r",s,B,b)-gain("r",s,B,a))/hist["r"][0][1][s]; m=sent[b][s]/sent[a][s]-1
            if abs(g-m)>.15: print(s,round(g,2),round(m,2),[(v-a,round(p,2)) for v,_,p,_ in ch[s] if a<=v<=b][:14],"before",sent[a][s],"length",b-a)
