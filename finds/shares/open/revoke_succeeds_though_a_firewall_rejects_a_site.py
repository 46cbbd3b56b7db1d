"""`tokens revoke` reports plain success while a cut-off site goes on taking the token's quotes, if the cut rejects connections rather than drops them.

Promise: X6; the changelog's "`revoke` fails, and names the nodes, if any gateway or publisher that may be running has not heard of it". 0.8.0 has it too.
Trigger: the site is cut off from the main log, and the operator's connections to it are refused, as by a firewall's `reject` or a tunnel that is down.
  With "control" they are dropped.
Cause: is_stopped (cli/revocation.cpp) takes ECONNREFUSED for a stopped node, and revoke says nothing of it.
"""
import comove as client
from record8_rig import *

OPERATOR = 4322


class SiteCut(CutCluster):
    apart = ("east-gateway-1", "east-gateway-2", "east-gateway-3")


cluster, work = SiteCut("--site", "east", secure=True), folder()
cluster.market()
shutil.copytree(cluster.dir / "credentials", work / "credentials")
(work / "credentials/feed.token").write_text(cluster.run("tokens", "create", "east", "--rights", "feed").stdout.strip())
feed, taken = client.Feed(shutil.copy(cluster.file, work), line="east", patience_s=5), 0
feed.send("XOM", 100)
feed.flush()
action = "drop" if "control" in sys.argv[2:] else "reject with tcp reset"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip wall {{ chain out {{ type filter hook output priority 0;
    tcp dport {cluster.nodes["east-gateway-1"]["port"]} meta skgid {OPERATOR} {action}; }}; }}\n""")
with cluster.cut_off():
    revoked = subprocess.run([COMOVE, "tokens", "revoke", "east", "--cluster", cluster.file], capture_output=True, text=True, group=OPERATOR)
    time.sleep(2.5)
    with contextlib.suppress(client.Error):
        for number in range(4):
            feed.send("XOM", 101 + number)
            taken = feed.flush().acked - 1
            time.sleep(1)
print(f"revoke ended with {revoked.returncode}, and said {(revoked.stdout + revoked.stderr)[:120]!r}; {taken} quotes were acknowledged after it", flush=True)
atexit._run_exitfuncs()
os._exit(int(taken > 0 and revoked.returncode == 0 and "gateway" not in revoked.stderr))
