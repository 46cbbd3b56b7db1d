"""Full disks still never recover under `retention_bytes` if about 64 MiB of books were loaded in one go, and the try then uses up the last byte.

Promise: docs/storage.md: "Disks that are already full recover once you set a limit"; L6; K8 (25 million positions). 0.8.0 is stuck with one book.
Trigger: 130 books of 30,000 positions (3.9 million, 80 MB) are loaded, so the oldest segment is nearly all books. The disks fill, and the operator
  sets a limit of 250 MB. With "control" there are 40 such books.
Cause: a segment is deleted only once all its attachments are copied, uncompressed. That takes as much as the whole reserve (64 MiB), of which
  under 64 MiB is free. AttachmentCarrier::retry gets ENOSPC every second for good, and keeps what it has copied, so 0 bytes stay free.
"""
from firm_rig import *
from machines_rig import SmallDisks

cluster = SmallDisks(420)
for number in range(40 if "control" in sys.argv[2:] else 130):
    cluster.must("PUT", f"/v1/books/b{number}", {"positions": {f"XS{random.randrange(10**10):010}": at + 1.5 for at in range(30_000)}})
feed = cluster.launch("gen", "gen", "--cluster", cluster.file, "--profile", "small", "--rate", 80_000, "--history", 0, "--start", int(time.time()) - 6000)
wait(cluster.full, 200)
feed.kill()
before = cluster.used_mb()
cluster.file.write_text(cluster.file.read_text().replace("\nretention_bytes = 0", "\nretention_bytes = 250000000"))
for name in cluster.gateways:
    cluster.kill(name)
    cluster.start(name)
    time.sleep(2)
stores = cluster.stores_again(60)
verdict(not stores, f"{'it stores again' if stores else 'nothing is stored 60 s after the limit was set'}: the disks of 420 MB held {before} and hold {cluster.used_mb()}; "
        f"{cluster.log('gateway-1').count('cannot carry')} times 'cannot carry'")
