"""Batches over shared positions, whole puts, patches and share changes, on two publishers at once. Longest waits, and each writer's own last value."""
from books_rig import *
c=Cluster("--publishers",2); c.market(); N=int(sys.argv[2]); books=[f"b{i}" for i in range(N)]
for b in books: c.must("PUT",f"/v1/books/{b}",{"positions":{"A0":1}})
end=time.time()+20; times={}; last={}; errs=[]
def follow(n,k):
    p=subprocess.Popen([COMOVE,"books","follow","-","--json","--cluster",c.file],stdin=subprocess.PIPE,stdout=subprocess.PIPE,text=True); T=times[f"follow{n}x{k}"]=[time.time()]
    while time.time()<end:
        own=random.sample(books,k); v=len(T)
        p.stdin.write("".join(f"{b},A{random.randrange(3)},{random.randrange(1,10**6)}\n{b},F{n},{v}\n" for b in own)); p.stdin.flush(); p.stdout.readline(); T.append(time.time())
        for b in own: last[b,f"F{n}"]=v
    p.stdin.close(); p.wait()
def patch(n):
    T=times[f"patch{n}"]=[time.time()]; link=c.link(1+n%2)
    while time.time()<end:
        b=random.choice(books[1:]); st,x=c.ask("PATCH",f"/v1/books/{b}",{"positions":{"A1":len(T),f"P{n}":len(T)}},link=link)
        if st==200: last[b,f"P{n}"]=len(T)
        else: errs.append((st,x))
        T.append(time.time())
def put():
    T=times["put"]=[time.time()]; link=c.link(2)
    while time.time()<end:
        st,x=c.ask("PUT","/v1/books/b0",{"positions":{"A1":len(T)}},link=link); T.append(time.time())
        if st!=200: errs.append((st,x))
ts=[threading.Thread(target=f,args=a) for f,a in [(follow,(0,N)),(follow,(1,N//2)),(follow,(2,N//5)),(follow,(3,1)),(patch,(0,)),(patch,(1,)),(put,())]]
[t.start() for t in ts]
for _ in range(2): time.sleep(3); c.signal(signal.SIGSTOP,"publisher-1"); time.sleep(4); c.signal(signal.SIGCONT,"publisher-1")
[t.join() for t in ts]
print({k:(len(T)-1,round(max(np.diff(T)),1)) for k,T in times.items()},len(errs),errs[:2])
held={b:c.must("GET",f"/v1/books/{b}")["positions"] for b in books}
print("wrong",[(k,v,held[k[0]].get(k[1])) for k,v in last.items() if k[0]!="b0" and held[k[0]].get(k[1])!=v][:5])
