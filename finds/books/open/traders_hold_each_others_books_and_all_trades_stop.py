"""A few `books follow` that trade in the same books hold each other up for seconds at a time, and a bystander's trades in those books too.

Promise: K4 (`books follow` takes thousands of trades a second), and ordinary use that worked in 0.8.0. Caused by 7dbe16a8.
Trigger: four processes send batches over 60 of 300 books, and now and then set the same position. With "control" each has symbols of its own.
Cause: an overtaken batch holds only the books in which it was overtaken (commit.hold in http/risk/trades.cpp), and skips those that another holds
  (risk::hold). Then RiskApi::prepare has each wait for the other's books while it keeps its own: a deadlock, which only kHoldTime (3 s) ends.
  By then both are overtaken again. A hold is of the whole book, so it stops trades of other positions as well.
"""
from risk_rig import *

cluster = Cluster("--publishers", 2)
cluster.market()
books = [f"b{i}" for i in range(300)]
for book in books:
    cluster.must("PUT", f"/v1/books/{book}", {"positions": {"A0": 1}})
end = time.time() + 15
confirmed = [[time.time()] for _ in range(5)]


def follow(number):
    """The last is the bystander, with one trade at a time in a symbol of its own."""
    process = subprocess.Popen([COMOVE, "books", "follow", "-", "--json", "--cluster", cluster.file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    draw = random.Random(number)
    own = f"-{number}" if "control" in sys.argv[2:] or number == 4 else ""
    while time.time() < end:
        process.stdin.write("".join(f"{book},A{draw.randrange(5)}{own},{draw.randrange(1, 10**6)}\n" for book in draw.sample(books, 60 if number < 4 else 1)))
        process.stdin.flush()
        process.stdout.readline()
        confirmed[number].append(time.time())
    process.kill()


threads = [threading.Thread(target=follow, args=(number,)) for number in range(5)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
longest = [round(max(b - a for a, b in zip(times, times[1:])), 1) for times in confirmed]
verdict(max(longest) > 2.5, f"batches in 15 s: {[len(times) - 1 for times in confirmed]}; longest waits: {longest} s; the last is the bystander")
