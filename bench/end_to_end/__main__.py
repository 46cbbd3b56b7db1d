"""Measures the main job: the time from a window's close to its groups' arrival at a screen.

    python3 bench/end_to_end --profile desk --seconds 600 --seed 7

It starts a cluster on this machine, or uses the empty one that --cluster names; feeds it; plays the
screens; and then checks the answers of that same run. It prints one line of JSON for each view, and
then the slowest view's p99.
"""

import argparse
import contextlib
import json
import math
import sys
import tempfile
from pathlib import Path

import answers
import load
import planted
import ranks
from commands import BINARY, Comove, Json
from nodes import Nodes, made_up_machines


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--generator", type=Path, help="another build of comove, to feed the cluster with")
    add("--cluster", type=Path, help="a running cluster with threshold 0.4 and an empty log")
    add("--port", type=int, default=7400, help="for a cluster on this machine")
    add("--searchers", type=int, help="for a cluster on this machine")
    add("--machines", type=int, nargs=2, metavar=("COUNT", "CORES"), help="lay that out for these")
    add("--instruments", type=int, default=4000, help="the profile's, for --machines")
    add("--profile", default="desk")
    add("--seed", type=int, default=1)
    add("--rate", type=int, help="quotes a second, in place of the profile's")
    add("--gen", default="", help="further flags for the generator, as in --gen='--tails 4'")
    add("--lines", type=int, default=1, help="feed lines that share the market")
    add("--seconds", type=int, default=60, help="windows to measure")
    add("--until", type=int, help="the Unix second to measure up to, in place of --seconds")
    add("--warm-up", type=int, default=10, help="seconds between the first result and measuring")
    add("--after", type=int, help="the market's first second to measure, in place of --warm-up")
    add("--screens", type=int, default=200)
    add("--views", nargs="+", default=["default"], help="those to watch, of a running cluster")
    add("--links", type=int, default=1, help="publishers that each screen listens to at once")
    add("--screen-threads", type=int, default=0, help="0 leaves it to `comove screens`")
    add("--reference", type=int, default=3, help="results to recompute from the exported quotes")
    add("--digests", type=int, default=86_400, help="the most windows to compare with a replay")
    add("--quality", type=int, default=20, help="results to compare with a far longer search")
    add("--keep", type=Path, help="a folder in which to leave the records")
    ranks.add_options(parser, count=0)
    return parser.parse_args()


def check(comove: Comove, options: argparse.Namespace, folder: Path, view: str, run: Json) -> Json:
    results = answers.read_results(load.record_of(folder, options, view), run["from"], run["to"])
    is_first = view == options.views[0]
    plants = planted.read_truth(folder / "truth.jsonl") if is_first else []
    report: Json = {
        "searchers_heard": answers.searchers_heard(results),
        "stages_by_version_ms": answers.stages_by_version(results),
        "digests": answers.hash_digests(results),
        "turnover": answers.turnover(results),
        "replay": answers.compare_with_replay(comove, view, results, options.digests),
        "quality": answers.quality(comove, view, results, plants, options.quality),
    }
    if is_first:
        report["recomputed"] = answers.check_with_reference(comove, results, options.reference)
        if options.ranks:
            report["ranks"] = ranks.check(comove, results, plants, options)
        if waits := planted.buried_waits(folder):
            report["buried"] = planted.summarise(waits)
    return report


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(parents=True, exist_ok=True)
        comove = Comove(options.binary, options.cluster or folder / "data" / "cluster.toml")
        if options.machines:
            flags = [] if options.searchers is None else ["--searchers", options.searchers]
            comove = Nodes(options, stack, *flags, hosts=made_up_machines(*options.machines)).comove
        elif not options.cluster:
            stack.enter_context(load.local_cluster(comove, options))
        comove.run("status", "--wait", 60, "--expect", "up")

        reports = load.measure(comove, options, folder)
        first = reports[options.views[0]]
        (folder / "report.json").write_text(json.dumps(first))
        for view, report in reports.items():
            report |= {"view": view, "profile": options.profile, "seed": options.seed}
            report |= check(comove, options, folder, view, report)
            print(json.dumps(report))
        (folder / "report.json").write_text(json.dumps(first))

    print("p99", max(report["latency_ms"]["p99"] or math.inf for report in reports.values()), "ms")
    if any(r["disagreements"] or r["replay"]["other_digests"] for r in reports.values()):
        sys.exit("wrong answers")


if __name__ == "__main__":
    main()
