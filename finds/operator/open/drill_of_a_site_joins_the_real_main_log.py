"""A drill of one site's backup links itself to the real main log. Quotes fed to the drill reach the real screens, and the real site's are called missing or late.

Promise: W7 ("`--read-only` and `--drill` only read"; docs/storage.md: a drill "runs beside" the old cluster), G8 and Z8 (a window equals the file's, or names the lines).
Trigger: `restore --from BACKUP --site tokyo --drill`, with a copy of the cluster file in which the site has a spare host; `up --only tokyo`; `gateways found --site tokyo`.
Cause: Restore.is_drill is read only in users/held_access.cpp. The drill's uplink dials the file's main log, and its SitePulse carries the log's origin,
which is the real site's, so Leader::take (gateway/sites/leading.cpp, is_other_log) takes both logs for one, and stores the parts and pulses of both in turn.
Even with no trial feed, about 20 of 46 real results named the running line as missing, and its quotes counted as late.
With the argument "control" the drill is restored and not started.
"""
from operator_tools_rig import *

cluster = Cluster()
add_site(cluster)
cluster.run("archive", "set", "--to", folder(), "--to", folder(), "--every", 1)


def live(line, letters, file=cluster.file):
    feed = cluster.launch("feed-" + line, "feed", "-", "--follow", "--line", line, "--cluster", file, stdin=subprocess.PIPE, text=True)
    draw, prices = random.Random(line), dict.fromkeys(names(letters), 100.0)

    def play():
        try:
            feed.stdin.write("ts,symbol,bid,ask\n")
            while True:
                moves = {letter: draw.gauss(0, 3e-4) for letter in letters}
                for name in prices:
                    prices[name] *= 1 + moves[name[0]] + draw.gauss(0, 3e-5)
                    feed.stdin.write(f"{time.time():.3f},{name},{prices[name]:.4f},{prices[name] + .01:.4f}\n")
                feed.stdin.flush()
                time.sleep(0.1)
        except OSError:
            pass

    threading.Thread(target=play, daemon=True).start()


live("main", "AB")
live("tokyo", "T")
wait(lambda: len(cluster.ask("GET", "/v1/latest")[1].get("groups", [])) == 3)
backup, spare = folder(), folder()
cluster.run("backup", "--to", backup)
file = spare / "cluster.toml"
file.write_text(cluster.file.read_text().replace("127.0.0.9", "127.0.0.19"))
restored = comove("restore", "--from", backup, "--site", "tokyo", "--drill", "--data", spare / "data", "--cluster", file, check=False)
if not CONTROL and restored.returncode == 0:
    cluster.launch("drill", "up", "--cluster", file, "--host", "127.0.0.19", "--only", "tokyo", "--data", spare / "data")
    comove("gateways", "found", "--site", "tokyo", "--cluster", file, check=False)
    time.sleep(5)
    live("tokyo", "D", file)  # The drill's trial feed, which goes only to the drill's gateway.
began = int(time.time())
time.sleep(40)
results = cluster.must("GET", f"/v1/results?from={began}")["results"]
has = lambda result, name: any(name in group["members"] for group in result["groups"])
alien = [r for r in results if has(r, "D0")]
without = [r for r in results if not has(r, "T0")]
named = [r for r in results if r["missing_lines"]]
verdict(alien or without or named, f"of {len(results)} real results, {len(alien)} have a group that only the drill was fed, {len(without)} lack the real site's group, "
        f"and {len(named)} call its running line missing; `status` exits {cluster.run('status', check=False).returncode}")
