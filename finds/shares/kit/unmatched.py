"""Unmatched names after a stock is gone, and reads of books while the gateways hang or are down."""
from books_rig import *
c=Cluster("--publishers",2); m=Market(c,names("AB",6)); now=int(time.time()); m.history(range(now-3*DAY,now-3*DAY+100)); m.silent={"A0"}; m.history(range(now-1500,now)); m.play()
wait(lambda:is_live(c))
print(c.must("PUT","/v1/books/a",{"positions":{"A0":1e6,"A1":1,"NO":5}})["unmatched"],"A0" in c.must("GET","/v1/symbols")["symbols"])
time.sleep(5); c.signal(signal.SIGSTOP if "pause" in sys.argv else signal.SIGKILL,*c.gateways)
def ask(at,p):
    t=time.time()
    try: st=c.ask("GET",p,at=at)
    except OSError as e: st=(e,{})
    print(at,p,st[0],round(time.time()-t,1),st[1].get("reason",""),flush=True)
for r in range(2):
    ts=[threading.Thread(target=ask,args=(at,p)) for at in(1,2) for p in("/v1/books","/v1/books/a","/v1/rules")]; [t.start() for t in ts]; [t.join() for t in ts]; time.sleep(3); print("--")
c.kill(); os._exit(0)
