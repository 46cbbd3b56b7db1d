from alerts_rig import *
c = Cluster(*(["--trading-time"] if "tt" in sys.argv else []))
m = Market(c, names("ABC", 10))
opens = int(time.time()) + 35
m.history(*[range(opens - ago * DAY, opens - ago * DAY + 900) for ago in (4, 3, 2, 1)])
all_rules(c, lists=False)
c.must("PUT","/v1/rules/tiny",{"when":"pnl","book":"alpha","deviations":4})
time.sleep(8); show(c, "night"); print(c.must("GET","/v1/inbox").get("closed_until"), opens, opens-T0)
if "restart" in sys.argv:
  for p in c.publishers:
    c.kill(p); c.start(p); time.sleep(4)
until(opens-0.9)
m.play()
time.sleep(10); m.move(["A0"],.98)
for i in range(4):
    time.sleep(8); show(c, "morning")
print([a for a in c.alerts() if a["kind"]=="pnl"][:1])
