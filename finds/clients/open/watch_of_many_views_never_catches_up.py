"""`watch --position` of many views never catches up after a restart. It gives a fraction of the results, ever later, each after a false `stale`. The cluster is sound.

Promise: C4 (`watch --position` records every result across restarts); J5 (`watch --to` misses no version); a `stale` message's reason is true.
Trigger: 80 views, a round trip of 40 ms to the publishers, and a restart. Any one break that touches all the views should do as well.
Cause: Watcher::take (src/cli/watch.cpp) checks each view's marks with a blocking request, on the loop that reads all the streams. Together these take longer than
the streams' own limit, so each says `held up` or `no publisher`. That is a break, so the stale message and the next result are both checked again, for ever.
With the argument "control" it is not restarted.
"""
import asyncio, collections
from clients_rig import *
from clients_rig import _children

VIEWS, ROUND_TRIP_S = [f"v{n}" for n in range(80)], 0.04
cluster = Cluster()
cluster.market()
for name in VIEWS:
    wait(lambda: cluster.ask("PUT", f"/v1/views/{name}", {"symbols": ["A0", "A1", "A2"]})[0] < 300)


async def delay():
    async def carry(source, sink):
        later = asyncio.get_running_loop().call_later
        try:
            while data := await source.read(65536):
                later(ROUND_TRIP_S / 2, sink.write, data)
        except OSError:
            pass
        later(ROUND_TRIP_S, sink.close)

    async def join(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 7400)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(join, cluster.hosts, 8400, backlog=1000)).serve_forever()


threading.Thread(target=lambda: asyncio.run(delay()), daemon=True).start()
far = cluster.dir / "far.toml"
far.write_text(cluster.file.read_text().replace("http_port = 7400", "http_port = 8400"))
time.sleep(3)
newest, kinds = {}, collections.Counter()


def start():
    child = subprocess.Popen([COMOVE, "watch", "--json", "--view", ",".join(VIEWS), "--position", cluster.dir / "position", "--cluster", far],
                             stdout=subprocess.PIPE, text=True)
    _children.append(child)

    def read():
        for message in map(json.loads, child.stdout):
            kinds[message["type"]] += 1
            if message["type"] == "result":
                newest[message["for"]] = message["version"]

    threading.Thread(target=read, daemon=True).start()
    return child


child = start()
time.sleep(6)
if not CONTROL:
    child.terminate()
    child.wait(30)
    start()
time.sleep(30)
kinds.clear()
time.sleep(20)
behind = time.time() - sorted(newest.values())[len(VIEWS) // 2]
verdict(behind > 10, f"after 50 s the median view is {behind:.0f} s behind; the last 20 s brought {kinds['result']} results of {20 * len(VIEWS)}, "
                     f"and {kinds['stale']} stale messages")
