"""`books follow` still sets the line of an unknown book in another, in silence, if its mark is not ASCII: `Tech＋` or `Tech’` lands in `Tech`.

Promise: K4; the changelog's "no longer set one book's lines in another". 0.8.0 has it too; the find first_label_takes_a_book... named the full-width plus.
Trigger: such a line, with no line of `Tech` itself before it. With "control" the marks are ASCII, and the lines are refused.
Cause: only_parts_words (cli/position_lines.cpp) looks at the label as it is, and name_for at in_ascii(label), whose marks it then drops.
"""
from firm_rig import *

cluster, held = Cluster(), {}
for label in ("Tech+", "Tech'") if "control" in sys.argv[2:] else ("Tech＋", "Tech’"):
    cluster.must("PUT", "/v1/books/Tech", {"positions": {"KO": 1}})
    file = folder() / "trades.csv"
    file.write_text(f"{label},AAPL,5\n")
    code = cluster.run("books", "follow", "--to-end", file, check=False).returncode
    held[label] = code, cluster.must("GET", "/v1/books/Tech")["positions"]
verdict(any("AAPL" in positions for _, positions in held.values()), f"exit code and the book Tech, by label: {held}")
