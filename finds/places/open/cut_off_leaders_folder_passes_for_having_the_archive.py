"""The folder of a leader that was cut off has entries that were never committed. If these reach as far as the archive does, `restore --take-over` and `gateways found`
take that folder for having all of the archive. They exit 0 with no word and no `--displaced`, and the new log hides a book and quotes that were acknowledged and archived.
0.8.0's `restore --take-over` refuses the same folder, since it compares terms.

Promise: docs/archive.md, "A place never goes backwards"; G1, W6.
Trigger: the leader is cut off under load and dies. The others elect a leader, and commit and archive fewer entries than that tail has. Then their disks are lost.
Cause: has_all_of (log/archive/succession.cpp) compares the index and the era of the point's last entry, and not its term. Within an era only committed entries agree.
With the argument "found" the folder goes to `gateways found`. With "control" the leader gets no quotes while it is cut off.
"""
from operator_tools_rig import *

cluster, now, archive = Cluster(), int(time.time()), folder()
cluster.run("archive", "set", "--to", archive, "--to", folder())
cluster.run("feed", quotes_file(now - 900, 100, names("AB")))
cluster.run("backup", "--to", folder())
feeds = [cluster.launch("feeds", "feed", "-", "--follow", "--line", f"line{n}", "--cluster", cluster.file, stdin=subprocess.PIPE, text=True) for n in range(8)]


def quote(rounds):
    for _ in range(rounds):
        for n, feed in enumerate(feeds):
            feed.stdin.write(f"{time.time():.4f},L{n},1,1.01\n")
            feed.stdin.flush()
        time.sleep(0.005)


for feed in feeds:
    feed.stdin.write("ts,symbol,bid,ask\n")
for _ in range(20):
    quote(1)
    time.sleep(0.1)
leader = next(row["name"] for row in map(json.loads, cluster.run("status", "--json", check=False).stdout.splitlines()) if row.get("leader"))
others = [name for name in cluster.gateways if name != leader]

# The cut: the other two gateways hear nothing on the connections that they have, and make no new ones.
rules = []
for row in subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines():
    if any(f"pid={cluster.running[name].pid}," in row for name in others):
        (host, port), peer = row.split()[3].rsplit(":", 1), row.split()[4].rsplit(":", 1)[1]
        rules.append(f"ip daddr {host} tcp dport {port} tcp sport {peer} drop")
subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table ip cut { chain in { type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n")
cluster.signal(signal.SIGSTOP, *others)
quote(0 if CONTROL else 150)
for feed in feeds:
    feed.kill()
cluster.kill(leader)
cluster.signal(signal.SIGCONT, *others)

cluster.run("feed", "--line", "late", quotes_file(int(time.time()) - 3, 1, names("Z")))
wait(lambda: cluster.ask("PUT", "/v1/books/alpha", {"positions": {"A0": 100}})[0] < 300)
cluster.run("backup", "--to", folder())  # It only waits until all is archived. That copy is not used.
before = last(comove("archive", "verify", "--from", archive).said)
cluster.kill()
for name in others:
    shutil.rmtree(cluster.dir / name)

if "found" not in sys.argv[2:]:
    shutil.move(cluster.dir / leader, (old := folder() / leader))
    done = cluster.run("restore", "--from", old, "--take-over", "--data", cluster.dir, check=False)
if "found" in sys.argv[2:] or done.returncode == 0:
    cluster.start(*cluster.nodes)
    founded = cluster.run("gateways", "found", "--wait", 20, check=False)
    done = founded if "found" in sys.argv[2:] else done
    if founded.returncode == 0:
        cluster.run("backup", "--to", folder())
    cluster.kill()
print(done.said)
checked = comove("archive", "verify", "--from", archive, check=False)
again = Cluster(net=1, restore=["--from", archive, "--read-only"])
quotes, book = count_quotes(again)[1].stdout.count(",Z"), again.ask("GET", "/v1/books/alpha")[0]
verdict(quotes != 6 or book != 200, f"the command exits {done.returncode}; the archive now restores {quotes} of 6 acknowledged quotes, and the book gets {book}; "
        f"`verify` exits {checked.returncode} and names {checked.said.count('displaced')} hidden states")
