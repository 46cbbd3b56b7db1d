"""Draws where the time goes, from the report.json that each run leaves in its --keep folder.

    python3 bench/end_to_end/plot.py OUT.svg LABEL=REPORT.json ...
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

STAGES = {
    "sealed": "grace and seal",
    "graph": "commit and correlate",
    "decided": "search and choose",
    "arrived": "commit and publish",
}


def main() -> None:
    pairs = [argument.rpartition("=") for argument in reversed(sys.argv[2:])]
    labels = [label for label, _, _ in pairs]
    reports = [json.loads(Path(path).read_text()) for _, _, path in pairs]
    figure = Figure(figsize=(9, 1.2 + 0.35 * len(reports)), layout="constrained")
    axes = figure.subplots()
    starts = [0.0] * len(reports)
    for stage, title in STAGES.items():
        ends = [report["stages_ms"][stage]["p50"] for report in reports]
        axes.barh(labels, [e - s for s, e in zip(starts, ends)], left=starts, label=title)
        starts = ends
    axes.plot([report["latency_ms"]["p99"] for report in reports], labels, "k|", label="p99")
    axes.set_xlabel("ms after the window's close (bars are medians)")
    axes.legend(fontsize=9)
    figure.savefig(sys.argv[1], metadata={"Date": None})


if __name__ == "__main__":
    main()
