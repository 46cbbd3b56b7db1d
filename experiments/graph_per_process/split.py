"""Rewrites a cluster file so that every searcher is a process with a graph of its own.

    python3 experiments/graph_per_process/split.py plan/cluster.toml

`plan` gives a machine's searchers one node and one copy of a large graph. Run the same load on the
file before and after to compare the two. See journal/one-graph-a-machine.md.
"""

import re
import sys
from pathlib import Path

# The new nodes need ports that no other role has.
TABLE = re.compile(r"searchers = (\d+)\nport = \d+\nmetrics_port = \d+")
SPLIT = r"per_host = \1\nport = 9000\nmetrics_port = 10100"

if __name__ == "__main__":
    file = Path(sys.argv[1])
    file.write_text(TABLE.sub(SPLIT, file.read_text()))
