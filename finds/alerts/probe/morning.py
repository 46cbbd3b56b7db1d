from alerts_rig import *
c = Cluster(*(["--trading-time"] if "tt" in sys.argv else []))
m = Market(c, names("ABC", 10))
now = int(time.time())
closed, opens = now - 5*3600, now + 45
m.history(*[s for ago in (3, 2, 1) for s in (range(closed - ago * DAY - 120, closed - ago * DAY), range(opens - ago * DAY, opens - ago * DAY + 120))], range(closed - 120, closed))
all_rules(c)
time.sleep(10); show(c, "night")
if "restart" in sys.argv:
  for p in c.publishers:
    c.kill(p); c.start(p); time.sleep(6)
until(opens-3); show(c, "night")
until(opens-0.9)
m.play()
for i in range(4):
    time.sleep(12); show(c, "morning")
for i in range(12):
    c.must("PUT", f"/v1/books/new{i}", {"positions": {"A0": 1e6, "B0": 1e6, "C0": 1e6}}); time.sleep(.5)
time.sleep(10); show(c, "new books")
