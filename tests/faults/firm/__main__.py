"""Plays a story in namespaces of its own and judges its record, or judges a record again."""

import argparse
import csv
import json
import os
import subprocess
import sys
import time
import traceback
from pathlib import Path

from faults.firm import earlier_release, tapes
from faults.firm.broker import Broker
from faults.firm.checks import Checks
from faults.firm.forgeries import FORGERIES, unnoticed
from faults.firm.market import PLACE, Market
from faults.firm.people import BOOKS, VIEWS, People
from faults.firm.stories import STORIES
from faults.firm.world import World
from support.python_client import install_python_client

HISTORY_S = 70


def _insist(world, host, path):
    for _ in range(20):
        status, answer = world.ask("ann", host, path, timeout=20)
        if status not in (0, 503):
            break
        time.sleep(0.3)
    return {"host": host, "path": path, "status": status, "answer": answer}


def _collect(world, people, broker, start):
    people.stop_writing()
    broker.stop_writing()
    last = int(time.time())
    time.sleep(8)
    world.note("end", first=start, last=last)
    for host in world.publishers:
        def keep(kind, path, **fields):
            world.note(kind, **fields, **_insist(world, host, path))

        keep("alerts", "/v1/alerts?after=0&limit=5000")
        for view in VIEWS:
            for first in range(start, last + 1, 100):
                keep("history", f"/v1/results?view={view}&groups_first=true&from={first}"
                     f"&to={min(first + 99, last)}", view=view)
        for view in "default", "list0", "moving":
            keep("events", f"/v1/events?view={view}&from={start}&to={last}", view=view)
            keep("spells", f"/v1/groups?view={view}&symbol=S000&symbol=S001&from={start}&to={last}"
                 "&limit=1000", view=view)
        for book in BOOKS:
            for version in people.draw.sample(range(start, last), 12):
                keep("past book", f"/v1/books/{book}?version={version}", book=book, version=version)
    broker.collect(start, last)
    time.sleep(4)
    for command in people.commands:
        if command.poll() is not None:
            world.note("trouble", text=f"{command.args[1:]} ended by itself")
        command.terminate()
        command.wait()
    people.ended = True
    for producer in people.producers:
        producer.join(20)
    for name in "watched", "watched-alerts":
        lines = (world.folder / name).read_text().splitlines()
        world.note(name, messages=list(map(json.loads, lines)))
    done = world.command("export", "quotes", "--symbols", ",".join(PLACE))
    world.note("export", status=done.returncode, said=done.stderr, quotes=[
        [int(row["ts"]), row["symbol"], round(float(row["bid"]) * 1e4), int(row["version"] or 0)]
        for row in csv.DictReader(done.stdout.splitlines())])
    for view in "default", "list1", "moving":
        done = world.command("replay", "--json", "--threads", 1, "--from", start, "--to", last,
                             "--view", view + "@user:ann" * (view != "default"))
        results = map(json.loads, done.stdout.splitlines())
        world.note("replay", view=view, status=done.returncode, said=done.stderr[-400:],
                   digests=[[each["version"], each["digest"]] for each in results])


def play(options):
    story, tuning = STORIES[options.story]
    sys.path.insert(0, str(install_python_client(options.folder / "client")))
    world = World(options.folder, ["--site", "far"] * (options.seed % 2 == 0), tuning)
    market = Market(options.seed, int(time.time()) - HISTORY_S)
    world.note("market", seed=options.seed, first=market.first, tuning=tuning)
    people = People(world, market, options.seed)
    people.arrive()
    tapes.start(people)
    broker = Broker(world, people)
    time.sleep(3)
    start = int(time.time())
    try:
        story(world, people)
    except Exception:
        world.note("trouble", text=traceback.format_exc())
    time.sleep(8)
    _collect(world, people, broker, start)
    world.close()
    os._exit(0)  # The namespaces take all else with them.


def _apart(options, *words):
    options.folder.mkdir(parents=True)
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    settings = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    with (options.folder / "story.log").open("w") as log:
        subprocess.run([*namespaces, sys.executable, "-m", *words,
                        options.folder.resolve(), "--seed", str(options.seed)],
                       env=settings | {"OPENBLAS_NUM_THREADS": "1"}, stdout=log, stderr=log,
                       timeout=900, check=True)


def run(options):
    _apart(options, "faults.firm", "play", options.story)
    check(options)


def upgrade(options):
    _apart(options, earlier_release.__name__, options.checkout.resolve())
    report = (options.folder / "report").read_text()
    print(report)
    sys.exit("BREACH" in report)


def check(options):
    with (options.folder / "record").open() as file:
        checks = Checks(map(json.loads, file))
    print(checks.report())
    sys.exit(bool(checks.breaches))


def forge(options):
    missed = list(unnoticed((options.folder / "record").read_text().splitlines()))
    print(f"Of {len(FORGERIES)} forgeries, these were not noticed: {missed}")
    sys.exit(bool(missed))


def main():
    parser = argparse.ArgumentParser("firm", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for action in run, play, check, forge, upgrade:
        command = commands.add_parser(action.__name__)
        command.set_defaults(action=action)
        if action in (run, play):
            command.add_argument("story", choices=STORIES)
        if action is upgrade:
            command.add_argument("checkout", type=Path, help="of release 0.7.0, built")
        if action in (run, play, upgrade):
            command.add_argument("--seed", type=int, default=1,
                                 help="if even, three gateways and a site; else five gateways")
        command.add_argument("folder", type=Path)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
