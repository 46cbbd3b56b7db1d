"""A rolling upgrade from 0.8.0 in a usual night with futures. Rules are told `market closed` one by one, and never `resumed`.

Promise: R3 (a usual close is silent; one notice an owner; `resumed` follows), O1.
Trigger: the publisher that does not send is upgraded first. With "control" the cluster runs the new program from the start.
Cause: the new publisher's `market closed` is no outage to a 0.8.0 sender, which records it for each rule and makes no Outage entry.
So nothing excuses the night, and the new sender later folds each `resumed` into an outage that was never told (Outages::fold()).
"""
import firm_rig
from alerts_rig import *

NEW = firm_rig.COMOVE
firm_rig.COMOVE = NEW if CONTROL else OLD
c = Cluster("--trading-time")
stocks, futures, close = usual_evening(c, 30)
all_rules(c, lists=False)
until(close + 1)
stocks.stop()
time.sleep(12)
show(c, "night")
firm_rig.COMOVE = NEW
for host in c.hosts[::-1]:
    own = [name for name, node in c.nodes.items() if node["host"] == host]
    c.signal(signal.SIGTERM, *own), [c.running[name].wait() for name in own], c.start(*own)
    c.run("status", "--wait", 30, "--expect", "ready")
    time.sleep(15)
    show(c, host)
night = notices(c), status(c)
stocks.play()
time.sleep(20)
verdict(night[0] or night[1][0], f"after the upgrade: {night}; after the opening: {notices(c)[len(night[0]):]}, status {status(c)}")
