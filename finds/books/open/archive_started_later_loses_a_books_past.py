"""An archive that is started on a log with a retention limit takes the kept prices, but not the books that applied to them.

Promise: the changelog's "A book's past lasts as long as its history"; K1, K6, W3. 0.8.0 loses that past too, and sooner.
Trigger: a book is put, retention carries it to attachments-*, it is put anew, and then `archive set` is given two folders. The archive keeps history
  for ever. As soon as the gateways have dropped their own copies, the book is lost for the time before the second put. So it is after any restore
  from the archive, also of one folder. With "control" the archive is set at the start.
Cause: AttachmentRenewer logs only present attachments again, so the former one is never archived. And AttachmentCarrier passes carried_before_ to
  keep_needed, which deletes the only copy although log_.first_key(), with the archive, is still before it.
"""
from books_rig import *

cluster = Cluster(edit=limited)
feed = Feeder(cluster)
set_archive = lambda: cluster.run("archive", "set", "--to", folder(), "--to", folder(), "--local-hours", 0, "--every", 2)
if "control" in sys.argv[2:]:
    set_archive()
feed()
symbols = wait(lambda: cluster.ask("GET", "/v1/symbols")[1].get("symbols"))
cluster.must("PUT", "/v1/books/alpha", {"positions": dict.fromkeys(symbols[:40], 1e6)})
[feed() for _ in range(12)] if CONTROL else feed.until_deleted(feed.at + 55)
feed.settle()
changed = cluster.must("PUT", "/v1/books/alpha", {"positions": dict.fromkeys(symbols[40:80], 1e6)})["first_version"]
question = f"/v1/pnl?from={changed - 10}&to={changed - 2}"
gain = cluster.must("GET", question)["total"]["gain"]
if not CONTROL:
    set_archive()
for _ in range(22):
    feed()
time.sleep(20)
restart(cluster, *cluster.publishers)
answer = cluster.must("GET", question)
verdict(answer["total"]["gain"] != gain, f"history is kept from {changed - 10 - feed.first()} s before the range; its gain was {gain}, and is now "
        f"{answer['total']['gain']}, with lost: {[book['name'] for book in answer['lost']]}")
