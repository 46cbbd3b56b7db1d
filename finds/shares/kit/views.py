"""Views shared under 0.8.0, through a rolling upgrade, back and forth; and a reader's stream from before the share."""
from books_rig import *
import asyncio
use(OLD); c=Cluster("--publishers",2,secure=True); c.market(); ann,bob,cy=c.user("ann"),c.user("bob"),c.user("cy")
S=names("AB",6); now=lambda:c.must("GET","/v1/range",who=c.view_token)["last"]
def put(sh,at=1): time.sleep(2.2); c.must("PUT","/v1/views/e",{"symbols":S,"shares":sh},who=ann,at=at); print("put",sh,"at",at,now()-V,flush=True); time.sleep(1.5)
def look(n): print(n,{(u,at):(lambda r:r[1].get("first") and r[1]["first"]-V)(c.ask("GET","/v1/range?view=e@user:ann",who=w,at=at)) for u,w in(("bob",bob),("cy",cy)) for at in(1,2)},flush=True)
V=now(); put([]); put(["user:bob"]); look("old")
use(NEW); restart(c,"publisher-2"); look("mixed"); put(["user:bob","user:cy"],2); look("mixed"); put(["user:bob"],1); look("mixed")
for n in c.nodes: restart(c,n)
put(["user:bob","user:cy"]); look("new7"); c.run("upgrade","finish"); put(["manage:user:bob","user:cy"]); look("new8"); put(["user:cy"]); put(["user:bob","user:cy"]); look("again")
import socket,base64
h=c.nodes["publisher-1"]
for q in(f"view=e@user:ann&after={V+3}",f"view=e@user:ann&after={V+3}&groups_first=true&graphs_after={V+3}","view=e@user:ann&lean=true",f"views=e@user:ann&after={V+3}"):
    s=c.tls.wrap_socket(socket.create_connection((h["host"],h["http_port"])),server_hostname=h["host"]); s.settimeout(.5)
    s.sendall(f"GET /v1/stream?{q} HTTP/1.1\r\nHost: {h['host']}:{h['http_port']}\r\nAuthorization: Bearer {bob}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(b'x'*16).decode()}\r\n\r\n".encode())
    x=b""; e=time.time()+2.5
    while time.time()<e:
        try: x+=s.recv(1<<20)
        except OSError: pass
    print(q,x[:12],sorted({(k.decode(),int(v)-V) for k,v in re.findall(rb'"(\w+)":(1\d{9})\b',x)}))
