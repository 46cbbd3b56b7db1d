"""Makes and drops list views as fast as it may, and prints the judges' memory as it goes.

    python3 bench/end_to_end/churn.py --views 6000

A desk makes some hundreds of views in a day, so minutes of this stand for weeks.
"""

import argparse
import contextlib
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from commands import BINARY, running
from desks import Api, Desks
from nodes import Nodes

STANDING, AT_ONCE, REPORTS, REST_S = 50, 8, 20, 3


def anonymous_mb(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) // 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--instruments", type=int, default=4000)
    parser.add_argument("--views", type=int, default=6000)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        names = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "names.csv"
        nodes = Nodes(options, stack, "--searchers", 1)
        gen = ["gen", "--instruments", options.instruments, "--rate", 0, "--tails", 4]
        stack.enter_context(running(nodes.comove.command(*gen, "--history", 360, "--names", names)))
        nodes.comove.run("watch", "--count", 1)
        desks = Desks(Api(nodes.comove.cluster), names, 1)
        desks.create_at_once(desks.plan(STANDING))

        def come_and_go(number: int) -> None:
            desks.put_and_await(f"passing-{number}", desks.body(desks.draw.uniform(0.001, 0.999)))
            desks.api.ask(f"/v1/views/passing-{number}", "DELETE")

        judges = {name: each.pid for name, each in nodes.processes.items() if "judge" in name}
        pool = stack.enter_context(ThreadPoolExecutor(AT_ONCE))
        share = options.views // REPORTS
        for made in range(0, share * REPORTS, share):
            list(pool.map(come_and_go, range(made, made + share)))
            time.sleep(REST_S)
            memory = {name: anonymous_mb(pid) for name, pid in judges.items()}
            print(json.dumps({"views": made + share} | memory), flush=True)


if __name__ == "__main__":
    main()
