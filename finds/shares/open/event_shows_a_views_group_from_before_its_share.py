"""The events and the report of a shared view give the time, size and members of a group as it was before the share.

Promise: G9, V4 ("Sharers see history only from the share"); the changelog's "no longer sees ... a list's results or a group's `since` from before it".
  0.8.0 showed more; this is what a858f1be and 268fdcb3 leave.
Trigger: a group breaks up just before the share, and its event is raised just after. With "control" it breaks up after the share.
Cause: events are filtered by their own version only. `listed_at`, `size_before` and `sample` are of an earlier result, which /v1/results refuses.
"""
from books_rig import *

c = Cluster(secure=True)
ann, bob = c.user("ann"), c.user("bob")
market, feed, at = Market(c, names("ABC", 12)), client.Feed(str(c.file), every_version=True), [int(time.time()) - 3000]


def play(steps, loose=()):
    for _ in range(steps):
        before, quotes = dict(market.prices), market.tick(at[0])
        for name in loose:
            market.prices[name] = before[name] * (1 + market.draw.normal(0, 2e-4))
            quotes[name] = round(market.prices[name], 4)
        market.send(feed, at[0], quotes)
        at[0] += 1
    feed.heartbeat(at[0] * 10**9)
    feed.flush()
    wait(lambda: c.ask("GET", "/v1/latest", who=ann)[1].get("version", 0) >= at[0])


play(40)
c.must("PUT", "/v1/views/e", {"symbols": names("ABC", 12)}, who=ann)
time.sleep(1)
play(300)
play(14, () if "control" in sys.argv[2:] else names("C", 12))
c.must("PUT", "/v1/views/e", {"symbols": names("ABC", 12), "shares": ["user:bob"]}, who=ann)
shared = at[0]
play(90, names("C", 12))
time.sleep(2)
events = c.must("GET", "/v1/events?view=e@user:ann", who=bob)["events"]
verdict(any(event["listed_at"] <= shared for event in events), f"the view was shared after {shared}; bob reads {events}")
