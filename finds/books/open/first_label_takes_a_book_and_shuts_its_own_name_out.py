"""`books follow` still sets an unknown book's trade in another if that line comes first, and then refuses every line of the real book for as long as it runs.

Promise: the changelog's "no longer set one book's lines in another"; K4. The wrong book is in 0.8.0 too. The shutting out is new in cfe38f78.
Trigger: a line for `Tech'` (or `(Tech)`, `Tech&`, a full-width plus) comes before the lines of the book Tech. With "control" it comes after them.
  Two spellings of one label (`Crédit EU`, and later its name `Credit-EU`) shut each other out alike.
Cause: PositionLineParser::book_of gives a name to the first label that stands for it, even against the label that is that very name, and never forgets.
"""
from firm_rig import *

cluster = Cluster()
cluster.must("PUT", "/v1/books/Tech", {"positions": {"KO": 1}})
lines = ["Tech',AAPL,-5\n", "Tech,AAPL,1000000\n", "Tech,MSFT,2000000\n"]
file = folder() / "trades.csv"
file.write_text("".join(reversed(lines) if "control" in sys.argv[2:] else lines))
done = cluster.run("books", "follow", "--to-end", file, check=False)
held = cluster.must("GET", "/v1/books/Tech")["positions"]
verdict(held != {"KO": 1, "AAPL": 1e6, "MSFT": 2e6}, f"Tech's own lines say AAPL 1000000 and MSFT 2000000, and it holds {held}; exit code {done.returncode}")
