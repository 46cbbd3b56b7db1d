"""While some program changes books one after another, `books follow` with trades in many books gets almost nothing through, in any book.

Promise: K4, and ordinary use that worked in 0.8.0. Caused by ab303618 and 7dbe16a8: the starvation of K45, turned round.
Trigger: one client sends PATCH /v1/books/NAME for another position (B0), one at a time, while follow sets A0 in 300 books. No position is shared.
  With "control" it changes other books.
Cause: is_restated_after (catalog/trades.cpp) calls a batch late once any of its books has a newer revision, whatever positions that set, and one book
  voids the whole batch. The batch's holds do not help: only the book that was hit is held, and changes of a book ignore holds.
"""
from risk_rig import *

cluster = Cluster("--publishers", 2)
cluster.market()
books = [f"b{i}" for i in range(300)]
for book in [*books, "other"]:
    cluster.must("PUT", f"/v1/books/{book}", {"positions": {"A0": 1}})
end, changes = time.time() + 15, [0]


def change():
    link = cluster.link(2)
    while time.time() < end:
        changes[0] += 1
        cluster.must("PATCH", f"/v1/books/{'other' if 'control' in sys.argv[2:] else random.choice(books)}", {"positions": {"B0": changes[0]}}, link=link)


threading.Thread(target=change).start()
process = subprocess.Popen([COMOVE, "books", "follow", "-", "--json", "--cluster", cluster.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
times = [time.time()]
while time.time() < end:
    process.stdin.write("".join(f"{book},A0,{len(times)}\n" for book in books))
    process.stdin.flush()
    process.stdout.readline()
    times.append(time.time())
process.kill()
longest = max(b - a for a, b in zip(times, times[1:]))
verdict(longest > 2, f"beside {changes[0]} changes in 15 s, {len(times) - 1} batches were made; the longest took {longest:.1f} s")
