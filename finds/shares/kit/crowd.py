"""Many questions of two users, beyond their memory; answers must agree with one another, and a third user must get through."""
from books_rig import *
c=Cluster(secure=True); ann,bob,cy=c.user("ann"),c.user("bob"),c.user("cy")
m=Market(c,names("AB",20)); now=int(time.time()); m.history(range(now-600,now)); m.play()
wait(lambda:c.ask("GET","/v1/latest",who=ann)[1].get("version",0)>now+1)
pos={s:1e6 for s in m.prices}
for i in range(10): c.must("PUT",f"/v1/books/b{i}",{"positions":pos|{f"X{j}":1 for j in range(40000)},"shares":["everyone"]},who=ann)
c.must("PUT","/v1/books/small",{"positions":pos},who=cy)
end=time.time()+30; res={"big":[],"small":[]}; bad=[]
def ref(f,t):
    P=np.array([list(m.sent[v].values()) for v in sorted(m.sent) if f<=v<=t]); return (2*(P[1:]-P[:-1])/(P[1:]+P[:-1])).sum()*1e6
def run(who,kind):
    while time.time()<end:
        f=now-random.randint(10,500); t=time.time(); q=f"/v1/pnl?positions=now&from={f}&names=1"+random.choice(["",f"&to={f+9}"])+"&book=small"*(kind=="small")
        st,x=c.ask("GET",q,who=who); res[kind].append((st,time.time()-t))
        if st==200 and any(abs(b["gain"]-ref(f,x["to"]))>30 for b in x["books"]): bad.append((q,x["books"][0]["gain"],ref(f,x["to"])))
ts=[threading.Thread(target=run,args=a) for a in [(ann,"big")]*20+[(bob,"big")]*20+[(cy,"small")]]; [t.start() for t in ts]; [t.join() for t in ts]
import collections
for k,v in res.items(): print(k,collections.Counter(s for s,_ in v),"median, max",np.median([t for _,t in v]).round(2),round(max(t for _,t in v),2))
print(len(bad),bad[:3],re.findall(r"VmHWM.*",open(f"/proc/{c.running['publisher-1'].pid}/status").read()))
