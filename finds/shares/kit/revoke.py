"""revoke on a healthy cluster, of either release, and with nodes stopped or paused."""
from books_rig import *
for prog in (NEW,OLD):
    use(prog); c=Cluster("--publishers",2,secure=True,net=int(prog==OLD)); use(NEW)
    def rv(n,*w,tok=None):
        t=time.time(); d=c.run("tokens","revoke",*w,check=False)
        print(prog==NEW,n,d.returncode,round(time.time()-t,1),d.said[:170],tok and [c.ask("GET","/v1/views",who=tok,at=1)[0]],flush=True)
    mk=lambda n,*f:c.run("tokens","create",n,*f).stdout.strip()
    rv("user tok","a",tok=c.user("a")); rv("plain","p",tok=mk("p","--rights","feed")); rv("again","p",tok=mk("p","--rights","read"))
    rv("user","--user","b",tok=c.user("b")); rv("user2","--user","b"); rv("all","--all-sessions"); rv("all","--all-sessions"); rv("nobody","--user","zz")
    t=c.user("d"); rv("both","d","--all-sessions",tok=t)
    t=c.user("e"); c.kill("publisher-2"); rv("killed","e",tok=t)
    t=c.user("f"); c.start("publisher-2"); rv("starting","f",tok=t); c.ready()
    t=c.user("g"); c.signal(signal.SIGSTOP,"publisher-2"); rv("paused","g",tok=t); rv("retry","g"); c.signal(signal.SIGCONT,"publisher-2")
    if prog==NEW:
        op=mk("op","--rights","operate"); h=Webhook()
        print([ (m,p,c.ask(m,p,h.body if m=="PUT" else None,who=op)[0]) for m,p in (("PUT","/v1/destinations/x"),("GET","/v1/destinations/x"),("GET","/v1/destinations"),("DELETE","/v1/destinations/x"))])
        fe=mk("fe","--rights","feed"); print([c.ask(m,"/v1/destinations/x",h.body,who=fe)[0] for m in("PUT","DELETE","GET")])
        (c.dir/"op.token").write_text(op); print(comove("destinations","--help",check=False).said[:900])
    print(c.run("audit",check=False).said.count("refus")); c.kill()
