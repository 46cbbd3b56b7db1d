"""Upgrades a loaded cluster of 0.7.0 as the changelog says, while that release's clients run on.

It then loses disks, and rolls on to the made-up next release.
"""

import argparse
import csv
import itertools
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from faults.firm.breaches import Json
from faults.firm.market import LINES, PLACE, SECTORS, SYMBOLS, WINDOW, Market
from faults.firm.people import People
from faults.firm.verdict import Verdict
from faults.firm.world import ZONES, World
from faults.rig import run
from support import wait_for
from support.cluster import BINARY, NEXT_BINARY, json_lines
from support.python_client import install_python_client

VIEWS = {"default": "default", **{name: f"{name}@user:ann" for name in ("plain", "neutral")}}
LIST = {"symbols": SYMBOLS[:90], "threshold": 0.5, "window": WINDOW}
# For the C++ client of 0.7.0. It sends each price of its input, and prints how many are stored.
PRODUCER = r"""
#include <comove/client/feed.hpp>
#include <comove/cluster/cluster_file.hpp>
#include <iostream>

int main(int, char** argv) {
  comove::Feed feed(comove::load_cluster(argv[1]), {.line = "compiled", .clock_stamped = true});
  const comove::SymbolId symbol = feed.symbol("COMPILED");
  for (std::int64_t whole = 0; std::cin >> whole;) {
    const comove::Price price{whole * comove::Price::kOne};
    feed.send(
        {.time = std::chrono::system_clock::now(), .symbol = symbol, .bid = price, .ask = price});
  }
  std::cout << feed.finish().acked << '\n';
}
"""


def _build_producer(checkout: Path, folder: Path) -> Path:
    run("cmake", "--install", checkout / "build", "--component", "development", "--prefix", folder)
    source = folder / "share/doc/comove/examples/feed"
    (source / "main.cpp").write_text(PRODUCER)
    run("cmake", "-S", source, "-B", folder / "build", "-GNinja", f"-DCMAKE_PREFIX_PATH={folder}")
    run("cmake", "--build", folder / "build")
    return folder / "build/feed_example"


class Upgrade(Verdict):
    def __init__(self, checkout: Path, folder: Path, seed: int) -> None:
        super().__init__()
        self.old, producer = checkout / "build/comove", _build_producer(checkout, folder / "sdk")
        sys.path.insert(0, str(install_python_client(folder / "client", checkout)))
        self.world = world = World(folder, ["--site", "far"] * (seed % 2 == 0), binary=self.old)
        self.people = people = People(world, Market(seed, int(time.time()) - 70), seed)
        self.producers = [people.spawn(people.produce, line) for line in LINES]
        self.ann = world.mint("ann", "read,create,export")
        for user in "friend", "stranger", "revoked":
            world.mint(user)
        world.must("tokens", "revoke", "revoked")
        wait_for(lambda: self.ask("/v1/latest")[1].get("late") is False)
        people.write("views/plain", LIST | {"shares": ["user:friend"]})
        people.write("views/neutral", LIST | {"market_neutral": True})
        self.load = self.start(self.old, "gen", "--cluster", world.file, "--line", "load", "--json",
                               "--instruments", 200, "--rate", 50_000, "--seed", seed)
        self.compiled, self.sent = self.start(producer, world.file, stdin=subprocess.PIPE), 0
        self.watch = self.start(self.old, "watch", "--cluster", self.ann, "--json", "--view",
                                ",".join(VIEWS), stdout=(folder / "watched").open("w"))
        self.screens: dict[str, list[Json]] = {view: [] for view in VIEWS}
        self.sender = people.spawn(self._send_prices)
        people.spawn(self._subscribe)
        time.sleep(3)
        self.first = int(time.time())

    @staticmethod
    def start(*command: Any, **options: Any) -> "subprocess.Popen[str]":
        return subprocess.Popen(list(map(str, command)), text=True,
                                **{"stdout": subprocess.PIPE} | options)

    def ask(self, path: str, user: str = "ann", host: str = "") -> tuple[int, Json]:
        def answer() -> Any:
            given = self.world.ask(user, host or self.people.any_publisher(), path, timeout=20)
            return given[0] not in (0, 503) and given

        return tuple(wait_for(answer))

    def _send_prices(self) -> None:
        while not self.people.ended:
            self.sent += 1
            print(100_000 + self.sent, file=self.compiled.stdin, flush=True)
            time.sleep(0.01)

    def _subscribe(self) -> None:
        import comove
        for view, message in comove.subscribe_many(self.ann, VIEWS):
            if isinstance(message, comove.Result):
                self.screens[view].append({"version": message.version, "digest": message.digest})
            elif isinstance(message, comove.Skipped):
                self.screens[view].append({"from": message.first, "to": message.last,
                                           "reason": message.reason})

    def history(self, last: int, host: str = "") -> dict[tuple[str, int], Json]:
        return {(view, result["version"]): result
                for view in VIEWS for first in range(self.first, last + 1, 100)
                for result in self.ask(f"/v1/results?view={view}&from={first}"
                                       f"&to={min(first + 99, last)}", host=host)[1]["results"]}

    def recall(self, when: str, past: dict[tuple[str, int], Json]) -> None:
        """What was answered before is answered now, and rights are as they were."""
        for host in self.world.publishers:
            now = self.history(max(version for _, version in past), host)
            for key, result in past.items():
                self.hold("old results stay", _covers(now.get(key), result), when, host, key, [
                    (name, value, now.get(key, {}).get(name)) for name, value in result.items()
                    if not _covers(now.get(key, {}).get(name), value)])
            for user, due in ("friend", 200), ("stranger", 404), ("revoked", 401):
                status = self.ask(f"/v1/latest?view={VIEWS['plain']}", user, host)[0]
                self.hold("rights stay", status == due, when, user, status)

    def install(self, machines: list[Any], binary: Path) -> None:
        self.world.say(f"{[each.host for each in machines]} get {binary}")
        self.world.stop(machines, signal.SIGTERM)
        for machine in machines:
            machine.binary = binary
        self.world.start(machines)

    def play(self) -> None:
        world, people = self.world, self.people
        time.sleep(50)
        past = self.history(int(time.time()) - 3)
        self.install(world.machines, BINARY)
        world.binary = BINARY
        world.ready()
        self.recall("after the upgrade", past)
        done = subprocess.run([self.old, "export", "quotes", "--cluster", world.file], text=True,
                              capture_output=True)
        self.hold("an old export is refused", done.returncode, done.stderr)
        world.say(done.stderr)
        import comove
        views = comove.Views(self.ann)
        views.create("later", SYMBOLS[:30])
        views.change("later", add=SYMBOLS[30:32])
        people.write("books/alpha", {"positions": dict.fromkeys(SECTORS[0], 1e6)})
        people.write("rules/share", {"when": "share", "above": 0.5, "view": "plain"})
        wait_for(lambda: self.ask("/v1/alerts")[1]["alerts"])
        self.hold("gains cross the upgrade", self.ask(f"/v1/pnl?from={self.first}")[0] == 200)
        for zone in ZONES:
            with world.lost(world.zone(zone)):
                world.replace_disks(world.zone(zone))
            world.ready()
        self.recall("on new disks", past)
        time.sleep(5)
        self.rolled, past = int(time.time()), self.history(int(time.time()) - 3)
        for machine in world.machines:
            self.install([machine], NEXT_BINARY)
            world.ready()
        world.binary = NEXT_BINARY
        world.must("upgrade", "finish")
        time.sleep(10)
        self.recall("after the roll", past)

    def judge(self) -> None:
        world, last = self.world, int(time.time()) - 3
        history, self.people.ended = self.history(last), True
        for thread in *self.producers, self.sender:
            thread.join(30)
        self.load.send_signal(signal.SIGINT)
        self.watch.terminate()
        [load] = json_lines(self.load.communicate()[0])
        said = self.compiled.communicate()[0]  # The client's warnings, and then the count.
        self.hold("the C++ producer goes on", said.split()[-1:] == [str(self.sent)], said)
        world.say(said)
        self.hold("the load goes on", load["sent"] == load["acked"] > 0, load)
        notes = json_lines((world.folder / "record").read_text())
        for note in notes:
            self.hold("procedures work", note["kind"] not in ("trouble", "producer stopped"), note)
        self._judge_quotes(load["acked"], [note for note in notes if note["kind"] == "acked"])
        watched = json_lines((world.folder / "watched").read_text())
        for view, name in VIEWS.items():
            replay = world.command("replay", "--json", "--threads", 1, "--view", name,
                                   "--from", self.first, "--to", last)
            digests = {each["version"]: each["digest"] for each in json_lines(replay.stdout)}
            for (_, version), result in (it for it in history.items() if it[0][0] == view):
                self.hold("replayable", digests.get(version) == result["digest"], view, version)
            self._judge_screen(view, self.screens[view], digests, last)
            self._judge_screen(view, [each for each in watched if each.get("for") == view
                                      and each["type"] in ("result", "skipped")], digests, last)

    def _judge_quotes(self, load: int, acked: list[Json]) -> None:
        export = self.start(self.world.binary, "export", "quotes", "--cluster", self.world.file)
        prices, stored, others = [], Counter[tuple[int, str, int]](), 0
        rows = csv.reader(export.stdout or ())
        ts, symbol, bid = map(next(rows).index, ("ts", "symbol", "bid"))
        for row in rows:
            if row[symbol] == "COMPILED":
                prices.append(float(row[bid]) - 100_000)
            elif row[symbol] in PLACE:
                stored[int(row[ts]), row[symbol], round(float(row[bid]) * 1e4)] += 1
            else:
                others += 1
        self.hold("durable: the load", (export.wait(), others) == (0, load), others, load)
        self.hold("durable: C++", prices == list(range(1, self.sent + 1)), len(prices), self.sent)
        self.seen["quotes"], market = others + len(prices) + len(stored), self.people.market
        for line, places in LINES.items():
            last = max(note["version"] for note in acked if note["line"] == line)
            for version, place in itertools.product(range(market.first, last + 1), places):
                price = market.prices[version - market.first, place]
                self.hold("durable: Python", stored[market.stamp(version), SYMBOLS[place], price]
                          == 1, version, place)

    def _judge_screen(self, view: str, messages: list[Json], digests: dict[int, str],
                      last: int) -> None:
        spans = [(m.get("from", m.get("version")), m.get("to", m.get("version"))) for m in messages]
        self.hold("screens go on", spans[0][0] <= self.first and spans[-1][1] >= last, view)
        for before, after in zip(spans, spans[1:]):
            self.hold("ordered", after[0] == before[1] + 1, view, before, after)
        for message in messages:
            if "reason" in message:
                self.seen[f"skipped: {message['reason']}"] += message["to"] - message["from"] + 1
                self.hold("a roll skips nothing", message["to"] < self.rolled, view, message)
            elif self.first <= message["version"] <= last:
                self.hold("screens have the log's digests",
                          digests.get(message["version"]) == message["digest"], view, message)


def _covers(new: Any, old: Any) -> bool:
    """A later release may add fields."""
    if isinstance(old, dict):
        return isinstance(new, dict) and all(_covers(new.get(key), old[key]) for key in old)
    if isinstance(old, list):
        return isinstance(new, list) and len(new) == len(old) and all(map(_covers, new, old))
    return bool(new == old)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("checkout", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int)
    upgrade = Upgrade(**vars(parser.parse_args()))
    upgrade.play()
    upgrade.judge()
    (upgrade.world.folder / "report").write_text(upgrade.report())
    os._exit(0)  # The namespaces take all else with them.
