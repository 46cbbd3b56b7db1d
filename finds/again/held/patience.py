from firm_rig import *
def start(self,*names):
    for name in names:
        self.running[name]=self.launch(name,"node","--name",name,"--cluster",self.file,"--data",self.dir/name,"--stop-patience",25,"--machine","m"+self.nodes[name]["host"][-1])
Cluster.start=start
c=Cluster(secure="secure" in sys.argv); c.market()
def stop(label,groups,gap):
    t=time.time(); ends={}; ns=[n for g in groups for n in g]
    for g in groups:
        c.signal(signal.SIGTERM,*g); time.sleep(gap)
    while len(ends)<len(ns) and time.time()-t<40:
        for n in ns:
            if c.running[n].poll() is not None: ends.setdefault(n,(round(time.time()-t,1),c.running[n].returncode))
        time.sleep(.1)
    print(label,ends,flush=True); c.start(*ends); c.ready()
rest=[n for n in c.nodes if n not in c.gateways]
stop("all",[list(c.nodes)],0)
stop("gateways last",[[n] for n in rest]+[c.gateways],.2)
stop("gateways first",[c.gateways]+[[n] for n in rest],.2)
c.feed.kill(); time.sleep(3)
stop("night, gateways last",[[n] for n in rest]+[c.gateways],.2)
print(last:=c.run("status",check=False).said[-300:])
