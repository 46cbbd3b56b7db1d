from alerts_rig import *
c = Cluster("--trading-time")
stocks, futures, close = usual_evening(c, 35)
all_rules(c)
until(close + 1); stocks.stop(); time.sleep(15); show(c, "night")
for h in c.hosts:
    own=[n for n in c.nodes if c.nodes[n]["host"]==h]
    c.signal(signal.SIGTERM,*own); [c.running[n].wait() for n in own]; c.start(*own)
    print(status(c,"--wait",30,"--expect","ready")); time.sleep(6); show(c, h)
futures.stop(); time.sleep(15); show(c,"futures stop"); print(status(c,"--expect","ready"))
