"""Draws quality against a searcher's time, from the lines that the groups_* programs print.

    python3 bench/groups/plot.py OUT.svg < LINES
"""

import json
import sys
from itertools import groupby
from operator import itemgetter

from matplotlib.figure import Figure

PANELS = {
    "first_is_best": "Versions with the best first group",
    "total_share": "Ten groups' size, of the reference's",
    "jaccard_rest": "Likeness to the last version, ranks 2-10",
}


def main() -> None:
    runs = [json.loads(line) for line in sys.stdin]
    figure = Figure(figsize=(11, 3.4), layout="constrained")
    for axes, (figure_name, title) in zip(figure.subplots(1, len(PANELS)), PANELS.items()):
        for design, group in groupby(runs, key=itemgetter("design")):
            points = [(run["searcher_ms"], run[figure_name]) for run in group]
            axes.plot(*zip(*points), marker="o", markersize=3, label=design)
        axes.set(xscale="log", xlabel="CPU ms a searcher and version")
        axes.xaxis.set_major_formatter("{x:g}")
        axes.xaxis.set_minor_formatter(lambda x, _: f"{x:g}" if f"{x:e}"[0] in "25" else "")
        axes.set_title(title, fontsize=10)
        axes.grid(alpha=0.3)
    axes.legend(fontsize=8)
    figure.savefig(sys.argv[1], metadata={"Date": None})


if __name__ == "__main__":
    main()
