from alerts_rig import *
c = Cluster(edit=lambda text: text.replace("window = 30", "window = 300"))
m = Market(c, names("ABC", 10)+["N0","N1"]); m.silent={"N0","N1"}
opens = int(time.time()) + 25
m.history(*[range(opens - ago * DAY, opens - ago * DAY + 900) for ago in (4, 3, 2, 1)]); m.silent=set()
time.sleep(5)
c.must("PUT","/v1/books/long",{"positions":{"N0":1e6}}); c.must("PUT","/v1/books/short",{"positions":{"N0":-1e6}})
c.must("PUT","/v1/rules/dev",{"when":"pnl","deviations":8})
until(opens-0.9); m.play()
for i in range(4):
    time.sleep(10); show(c, "morning")
m.move(["N0"],.95); time.sleep(5); show(c,"drop")
