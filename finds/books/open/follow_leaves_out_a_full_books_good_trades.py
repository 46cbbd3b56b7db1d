"""In a book at its limit, one new symbol makes `books follow` leave out the book's other trades too, even those of positions that it has.

Promise: the changelog's "`follow` ... leaves out only the trade that is refused". 0.8.0 does the same. It warns, and exits with 1.
Trigger: a book of 50,000 positions, a new value for one of them, and a new symbol. With "control" there is no new symbol.
Cause: a refusal that names a book drops all its trades (TradeStream::send, Stream._send_or_name). Only a 400 without a book is taken apart.
"""
from firm_rig import *

cluster = Cluster()
cluster.must("PUT", "/v1/books/alpha", {"positions": {f"S{i}": 1 for i in range(50_000)}})
file = folder() / "trades.csv"
file.write_text("alpha,S1,5000000\n" + "alpha,NEW,1\n" * ("control" not in sys.argv[2:]))
done = cluster.run("books", "follow", "--to-end", file, check=False)
value = cluster.must("GET", "/v1/books/alpha")["positions"]["S1"]
verdict(value != 5e6, f"S1 was set to 5000000, and is {value}: {done.said!r}")
