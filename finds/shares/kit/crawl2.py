"""A reader crawls every route of a view and a book just shared; prints every version from before the share."""
from books_rig import *
from rights_rig import text_of
c = Cluster(secure=True)
ann, bob = c.user("ann"), c.user("bob")
m = Market(c, names("ABC", 12)); now=int(time.time())
feed = client.Feed(str(c.file), every_version=True)
t=[now-3000]
def go(n, loose=()):
    for _ in range(n):
        before=dict(m.prices); q=m.tick(t[0])
        for s in loose: m.prices[s]=before[s]*(1+m.draw.normal(0,2e-4)); q[s]=round(m.prices[s],4)
        m.send(feed,t[0],q); t[0]+=1
    feed.heartbeat(t[0]*10**9); feed.flush()
    wait(lambda: c.ask("GET","/v1/latest",who=ann)[1].get("version",0)>=t[0])
go(40)
c.must("PUT","/v1/views/e",{"symbols":names("AB",12)+names("C",12)},who=ann)
c.must("PUT","/v1/books/b",{"positions":{"A0":1e6,"SECRET":5,"C3":7e6}},who=ann)
time.sleep(1); go(300); go(14,names("C",12))
old=c.must("GET","/v1/latest?view=e",who=ann); print([(g["id"],g["since"],len(g["members"])) for g in old["groups"]])
c.must("PATCH","/v1/books/b",{"positions":{"SECRET":0,"C3":0}},who=ann)
c.must("PUT","/v1/views/e",{"symbols":names("AB",12),"shares":["user:bob"]},who=ann)
c.must("PATCH","/v1/books/b",{"shares":["user:bob"]},who=ann)
S=t[0]; V="view=e@user:ann"; print("shared at",S)
for n,r in {"ev":{"when":"event"},"mv":{"when":"move","above":0.01,"symbols":["A0"]},"sh":{"when":"share","above":.1,"book":"b@user:ann"},"p":{"when":"pnl","above":1,"steps":30,"book":"b@user:ann"}}.items():
    print(n,str(c.ask("PUT",f"/v1/rules/{n}",r|{"view":"e@user:ann"},who=bob))[:200])
def crawl(quiet):
  paths=["/v1/views","/v1/views/e@user:ann","/v1/books","/v1/books/b@user:ann",f"/v1/books/b@user:ann?version={S}",f"/v1/books/b@user:ann?version={S+1}","/v1/alerts?limit=100","/v1/inbox"]
  R=f"from={S-400}&to={t[0]}"
  paths+=[f"/v1/{p}{'&' if '?' in p else '?'}{V}" for p in ["latest","preview","range","symbols",f"symbols?version={S}",f"symbols?version={S+1}",f"sizes?{R}",f"events?{R}","events",f"events?{R}&symbol=C1",f"groups?{R}&symbol=C1&symbol=C2",f"groups?{R}&symbol=A1&symbol=A2","groups?symbol=A1&symbol=A2",f"related?symbol=A1",f"related?symbol=A1&version={S}",f"related?symbol=A1&version={S+1}",f"results?from={S-5}&to={t[0]}",f"results?from={S-5}&to={t[0]}&format=csv",f"results/{S}",f"results/{S}?or_earlier=true",f"results/{S+1}?or_earlier=true",f"results/{S-9}?or_later=true",f"results/{S+1}/followers",f"results/{S+1}/followers?base={S}",f"results/{S}/followers",f"results/{S+1}/groups/{old['groups'][0]['id']}",f"results/{S}/groups/{old['groups'][0]['id']}",f"results/{S+1}/groups/{old['groups'][0]['id']}/exposure",f"results/{S}/groups/{old['groups'][0]['id']}/exposure","pnl",f"pnl?{R}&every=60",f"pnl?from={S-20}&to={S}",f"pnl?from={S}&to={S}",f"pnl?from={S-20}&to={S}&positions=now",f"report?{R}",f"report?{R}&format=json"]]
  for p in paths:
    st,x=text_of(c,p,bob)
    hits=[x[max(0,h.start()-22):h.end()] for h in re.finditer(r"\b1\d{9}\b",x) if S-2000<int(h[0])<=S]
    if st==200 and ( ("SECRET" in x or bool(re.search(r"C\d", x)))): print(st,p,len(x),("SECRET" in x or bool(re.search(r"C\d", x))),sorted({re.sub(r'\d{10}',lambda k:f'S{int(k[0])-S:+}',h) for h in hits})[:6], x[:130] if st!=200 else "")
crawl(True); print("-------")
go(90,names("C",12)); time.sleep(2); crawl(False)
for p in (f"/v1/events?{V}&from={S}&to={t[0]}",f"/v1/groups?{V}&from={S-300}&to={t[0]}&symbol=A1&symbol=A2"): print(text_of(c,p,bob)[1][:1800])
print([a for a in c.alerts(who=bob) if a["rule"]=="ev"][:2])
for v in (S-100,S-1,S,S+1): print(v-S, text_of(c,f"/v1/symbols?{V}&version={v}",bob)[1][-150:])
