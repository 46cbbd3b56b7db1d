from books_rig import *
c = Cluster(edit=limited); feed=Feeder(c); feed()
symbols = wait(lambda: c.ask("GET", "/v1/symbols")[1].get("symbols"))
want={f"b{i}":{**{f"Z{i}-{j}":j+1 for j in range(3000)},**dict.fromkeys(symbols[:40],1e6)} for i in range(300)}
for b,p in want.items(): c.must("PUT",f"/v1/books/{b}",{"positions":p})
feed.until_deleted(feed.at+60); feed.settle()
want["b0"]=dict.fromkeys(symbols[40:80], 1e6)
changed = c.must("PUT", "/v1/books/b0", {"positions": want["b0"]})["first_version"]
q=f"/v1/pnl?from={changed - 10}&to={changed - 2}"
def check(w):
    restart(c,*c.publishers); t=time.time()
    bad=[(b,s) for b in want for s,a in [c.ask("GET",f"/v1/books/{b}")] if s!=200 or a["positions"]!=want[b]]
    s,a=c.ask("GET",q); print(w,len(bad),bad[:2],s,a.get("total",a),len(a.get("lost",[])),round(time.time()-t,1),[len(list((c.dir/g).glob("attach*"))) for g in c.gateways],flush=True)
check("carried")
c.kill()
old=c; c=Cluster(net=1,edit=lambda t: re.sub(r"(?m)^id = .*", re.search(r"(?m)^id = .*",old.file.read_text())[0], limited(t)),restore=["--from",old.dir/"gateway-3","--take-over"]); print(c.restored); check("restored")
c.run("status","--expect","ready","--wait",60); c.kill("gateway-1"); shutil.rmtree(c.dir/"gateway-1"); c.start("gateway-1"); time.sleep(5); check("restored, first wiped")
