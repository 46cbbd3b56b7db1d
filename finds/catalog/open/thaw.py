import firm_rig
from limits_rig import *
NEW = firm_rig.COMOVE; firm_rig.COMOVE = "/work/team/builds/0.8.0/comove"
c = Big("--publishers", 3); c.market()
option = lambda i: f"XOM   270115C{i:08d}"
for attempt in range(8):
    name = f"options{attempt}"; book = f"/v1/books/{name}"
    c.must("PUT", book, {"positions": {option(i): 100 for i in range(34_000)}})
    for at in 1, 2, 3: c.must("GET", book, at=at)
    c.many([("PATCH", "/v1/books", json.dumps({"stream": f"s{k}", "sequence": attempt + 1, "books": {name: {option(100_000 * (k + 1) + i): 5 for i in range(8000)}}}).encode()) for k in range(6)], links=6)
    if (size := c.must("GET", book)["size"]) > 66_000: break
time.sleep(3); c.kill(); firm_rig.COMOVE = NEW; c.start(*c.nodes); c.ready(); c.market()
c.must("PUT", "/v1/books/o", {"positions": {"A": 1}})
disk = c.disk(); time.sleep(10); grown = c.disk() - disk
other = c.timed("PATCH", "/v1/books", {"books": {"o": {"A": 2}}})[:2]
warned = sum("cannot be folded" in c.log(p) for p in c.publishers)
c.run("upgrade", "finish")
trade = c.timed("PATCH", "/v1/books", {"books": {name: {option(0): 0}}})[:2]
time.sleep(2); c.kill("publisher-2"); c.start("publisher-2"); c.ready()
after = c.must("GET", book, at=2)["size"]
put = c.timed("PUT", book, {"positions": {"A0": 1}})[:2]
verdict(False, f"size {size}; in 7: grew {grown} MB, other {other}, warned {warned}; in 8: trade {trade}, size {after}, put {put}, dead {list(c.dead())}")
