import firm_rig
from operator_tools_rig import *
NEW,OLD=sys.argv[1],"/work/team/builds/0.8.0/comove"
firm_rig.COMOVE=OLD if "old" in sys.argv else NEW
c=Cluster(); a,b=folder(),folder(); c.run("archive","set","--to",a,"--to",b,"--every",1); now=int(time.time()); k=0
def leader(): return wait(lambda: next((r["name"] for r in map(json.loads,c.run("status","--json",check=False).stdout.splitlines()) if r.get("leader")),None))
def work():
    global k
    for _ in range(2):
        k+=1; c.run("feed",quotes_file(now-900+k*20,10,names("A")),"--line",f"l{k}")
        bk=folder(); d=c.run("backup","--to",bk,check=False,timeout=30)
        if d.returncode: print("BACKUP",d.said)
        l=leader(); c.kill(l); c.start(l); c.ready()
    return bk
for how in "folder","archive","found","folder","one place away","archive":
    work(); l=leader(); time.sleep(1); c.kill(); firm_rig.COMOVE=NEW
    old=folder()/l; shutil.move(c.dir/l,old)
    for n in c.gateways: shutil.rmtree(c.dir/n,ignore_errors=True)
    if how=="one place away": os.rename(b,f"{b}.x"); os.mkdir(b)
    if how=="found": shutil.move(old,c.dir/l); d=None
    else: d=c.run("restore","--from",a if how=="archive" else old,"--take-over","--data",c.dir,check=False)
    print(how,d and (d.returncode,d.said[-350:]),flush=True)
    c.start(*c.nodes); print(last(c.run("gateways","found","--wait",15).said)); c.ready()
    if how=="one place away": shutil.rmtree(b); os.rename(f"{b}.x",b)
    print(count_quotes(c)[0],"of",k*60,flush=True)
work(); time.sleep(2); print([comove("archive","verify","--from",p,check=False).said for p in (a,b)], c.run("status",check=False).said[-300:])
