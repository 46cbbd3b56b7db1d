from alerts_rig import *
c=Cluster(secure=True); c.market()
tr=c.user("trader"); T={"team":c.user("team","read,create","--teams","oil"),"plain":c.user("plain"),"all":c.user("all","read,create,read_all_books")}
even={"A1":1e6,"B1":1e6,"C1":1e6}
c.must("PUT","/v1/books/t",{"positions":even,"shares":["team:oil"]},who=tr)
c.must("PUT","/v1/books/e",{"positions":even,"shares":["everyone"]},who=tr)
c.must("PUT","/v1/books/n",{"positions":even,"shares":["user:plain","user:team"]},who=tr)
for k,t in T.items():
    c.must("PUT","/v1/views/l",{"symbols":names("ABC",12)},who=t)
    c.must("PUT","/v1/rules/r",{"when":"share","above":.8},who=t); c.must("PUT","/v1/rules/l",{"when":"share","above":.8,"view":"l"},who=t)
def sh(w):
    print(w,status(c))
    for k,t in T.items(): print("  ",k,[(a["kind"],a["rule"],a.get("book"),a.get("reason")) for a in c.alerts(who=t)])
time.sleep(8); sh("start")
for k in T: c.run("tokens","revoke",k)
T={"team":c.user("team","read,create","--teams","oil"),"plain":c.user("plain"),"all":c.user("all","read,create,read_all_books")}
time.sleep(3); c.kill("publisher-1"); c.start("publisher-1"); time.sleep(8)
for b in "ten": c.must("PUT",f"/v1/books/{b}",{"positions":{"A1":9e6}},who=tr)
time.sleep(8); sh("revoked")
for k,t in T.items(): c.must("PUT","/v1/rules/r",{"when":"share","above":.8},who=t); c.must("PUT","/v1/rules/l",{"when":"share","above":.8,"view":"l"},who=t)
time.sleep(10); sh("same rules put again")
