"""Prints when the nodes were done with each phase of a version, from their traces.

    COMOVE_TRACE_DIR=DIR python3 bench/end_to_end/firm.py --phases calm
    python3 bench/path/phases.py FIRST LAST DIR/*.trace

FIRST and LAST are versions, and the step is a second. A mark counts for the last close before it.
Machines' clocks must agree. A trace may be cut after its last mark, and compressed with gzip.
Each cell has the median and the p99 over the versions, in milliseconds from the close.
"""

import gzip
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd

POINTS = [
    "sealing", "sealed", "step committed", "step at judge",
    "market chosen", "market logged", "market committed", "market encoded",
    "list chosen", "list offered", "list logged", "list committed", "list heard", "list encoded",
    "written",
]
"""As in base/trace.hpp."""
MARK = np.dtype([("us", "<i8"), ("point", "<u4"), ("count", "<u4")])
CHUNK_BYTES = 1 << 22


def read_trace(path: Path) -> pd.DataFrame:
    chunks = []
    with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
        while any(chunk := file.read(CHUNK_BYTES)):
            chunks.append(chunk)
    marks = pd.DataFrame(np.frombuffer(b"".join(chunks), MARK))
    version, us = divmod(marks.pop("us"), 10**6)
    return marks.assign(version=version, ms=us / 1e3, node=path.name.partition(".")[0])


def cell(millis: "pd.Series[float]") -> str:
    return f"{millis.median():.1f} / {millis.quantile(0.99):.1f}"


def row(marks: pd.DataFrame) -> list[str]:
    """A node is done when 99% of its results have passed, since a new view's may come any time."""
    each = marks.loc[marks.index.repeat(marks["count"])]
    ends = each.groupby(["version", "node"])["ms"].quantile(0.99, interpolation="lower")
    by_version = ends.groupby("version")
    done = [cell(by_version.quantile(share, interpolation="higher")) for share in (0.5, 0.9, 1)]
    last, times = Counter(node for _, node in by_version.idxmax()).most_common(1)[0]
    return [f"{by_version.size().median():.0f}", f"{len(each) / by_version.ngroups:.0f}",
            cell(each["ms"]), *done, f"{last}, {times / by_version.ngroups:.0%}"]


def main() -> None:
    first, last = map(int, sys.argv[1:3])
    marks = pd.concat((read_trace(Path(path)) for path in sys.argv[3:]), ignore_index=True)
    marks = marks[marks["version"].between(first, last)]
    print("| Point | Nodes | Results | A result | Half the nodes done | 90% | The last "
          "| Most often last |\n|---|" + 6 * "--:|" + "---|")
    for point, own in marks.groupby("point"):
        print("|", " | ".join([POINTS[point], *row(own)]), "|")


if __name__ == "__main__":
    main()
