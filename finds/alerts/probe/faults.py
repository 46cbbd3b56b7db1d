from alerts_rig import *
seed=int(sys.argv[2]); draw=random.Random(seed)
c=Cluster(); hook=Webhook()
N=120; syms=names("ABC",40)
m=Market(c,syms); m.history(range(int(time.time())-60,int(time.time()))); m.play(); wait(lambda:is_live(c))
c.must("PUT","/v1/destinations/hook",hook.body)
c.must("PUT","/v1/views/mine",{"symbols":syms})
for s in syms: c.must("PUT",f"/v1/books/{s.lower()}",{"positions":{s:1e6}})
view={"view":"mine"} if seed%2 else {}
c.must("PUT","/v1/rules/all",{"when":"pnl","above":30000,"steps":1,"to":["hook"]}|view)
time.sleep(5); going=True
def faults():
  while going:
    kind=draw.choice(["stop","starve","kill","judges","both","gw"]); p=draw.choice(c.publishers); d=draw.uniform(3,16)
    print(int(time.time()-T0),kind,p,round(d))
    who={"judges":[n for n in c.nodes if n.startswith("judge")],"both":c.publishers,"gw":[draw.choice(c.gateways)]}.get(kind,[p])
    if kind=="kill": c.kill(p); time.sleep(d/3); c.start(p)
    elif kind=="starve":
      e=time.time()+d
      while time.time()<e: c.signal(signal.SIGSTOP,p); time.sleep(.45); c.signal(signal.SIGCONT,p); time.sleep(.004)
    else: c.signal(signal.SIGSTOP,*who); time.sleep(d); c.signal(signal.SIGCONT,*who)
    time.sleep(draw.uniform(1,9))
t=threading.Thread(target=faults); t.start()
for s in syms: m.move([s],.95); time.sleep(1.1)
going=False; t.join(); time.sleep(42)
drops={s:v for v in m.sent if v-1 in m.sent for s in syms if m.sent[v][s]/m.sent[v-1][s]<.96}
al=sorted(c.alerts(),key=lambda a:int(a["id"]))
spans=[(a["since"],a["version"]) for a in al if a["kind"] in("resumed","ended") and not a["rule"]]
print([n for n in notices(c) if not n[1] or n[0]=="interrupted"],[(a-int(T0),b-int(T0)) for a,b in spans])
for s,v in drops.items():
  own=[a for a in al if a["kind"]=="pnl" and a["book"].split("@")[0]==s.lower()]
  ends=[a for a in al if a["kind"]=="ended" and (a.get("book") or "").split("@")[0]==s.lower()]
  if len(own)>1 or len(ends)!=len(own) or (not own and not any(a<=v<=b for a,b in spans)): print("BAD",s,v-int(T0),len(own),len(ends))
print(len(drops),sum(a["kind"]=="pnl" for a in al),"undelivered",len({a["id"] for a in al}-{a["id"] for a in hook.alerts}),status(c),{n:p.poll() for n,p in c.running.items() if p.poll() is not None})
