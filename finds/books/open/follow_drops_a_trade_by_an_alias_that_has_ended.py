"""A running `books follow` drops a trade in silence, with exit code 0, once an alias that it read at its start has become a symbol of its own.

Promise: K4, G1. Caused by cfe38f78; 0.8.0 sets both. Python's Books.follow does the same.
Trigger: FB is an alias of META when follow starts. The operator ends that, as the ticker is now another's, and restarts the publishers in turn.
  Then lines for META and FB of one book come together. With "control" follow is started after the change.
Cause: follow() in cli/trade_stream.cpp and Stream.follow in trades.py read the aliases once, and drop the "older spelling" without a word.
"""
from books_rig import *

table = folder() / "names.csv"
table.write_text("symbol,name,sector,aliases\nMETA,Meta,Tech,FB\n")
cluster = Cluster("--names", table)
for book in "command", "python":
    cluster.must("PUT", f"/v1/books/{book}", {"positions": {"KO": 1}})
held = lambda book: cluster.must("GET", f"/v1/books/{book}")["positions"]


def end_alias():
    (cluster.dir / tomllib.loads(cluster.file.read_text())["names"]).write_text("symbol,name,sector,aliases\nMETA,Meta,Tech,\nFB,A fund,Funds,\n")
    restart(cluster, *cluster.publishers)


def trades():
    yield "python", "KO", 2
    process.stdin.write("command,KO,2\n")
    process.stdin.flush()
    wait(lambda: held("command") == held("python") == {"KO": 2})
    if not CONTROL:
        end_alias()
    yield from [("python", "META", 5e6), ("python", "FB", 100)]


if "control" in sys.argv[2:]:
    end_alias()
process = cluster.launch("follow", "books", "follow", "-", "--cluster", cluster.file, stdin=subprocess.PIPE, text=True)
refused = client.Books(str(cluster.file)).follow(trades())
process.communicate("command,META,5000000\ncommand,FB,100\n")
verdict(any("META" not in held(book) for book in ("command", "python")),
        f"the command ended with {process.returncode}, and its book has {held('command')}; Python refused {refused}, and its book has {held('python')}")
