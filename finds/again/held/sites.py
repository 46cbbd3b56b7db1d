from operator_tools_rig import *
real, now, backup = Cluster("--site","tokyo=127.0.0.9" ) if 0 else Cluster(), int(time.time()), folder()
add_site(real); real.run("archive","set","--to",folder(),"--to",folder(),"--every",1)
real.run("feed",quotes_file(now-900,100,names("TU")),"--line","tokyo"); real.run("backup","--to",backup)
spare=folder(); file=spare/"cluster.toml"; file.write_text(real.file.read_text().replace("127.0.0.","127.0.1."))
def say(*w):
    d=comove(*w,"--cluster",file,check=False,timeout=50); print(w[:2],d.returncode,d.said[-330:].replace("\n"," | "),flush=True); return d
say("restore","--from",backup,"--drill","--data",spare)
run={}
def start(*ns):
    for n in ns: run[n]=real.launch("drill","node","--name",n,"--cluster",file,"--data",spare/n)
def kill(*ns):
    for n in ns: run[n].kill(); run[n].wait()
start(*real.nodes,"tokyo-gateway-1"); say("gateways","found"); say("gateways","found","--site","tokyo"); say("status","--wait",15,"--expect","up")
say("split","T0","2:1","--at",now-700); P=("--to",folder(),"--to",folder()); say("archive","set",*P,"--every",1)
say("feed",quotes_file(now-750,20,names("TU")),"--line","tokyo2"); say("retire","tokyo2")
b=folder(); say("backup","--to",b); print(os.listdir(b))
kill(*real.gateways,"tokyo-gateway-1"); start(*real.gateways); time.sleep(4)
b=folder(); say("backup","--to",b); print(os.listdir(b)); say("split","T1","2:1","--at",now-600)
