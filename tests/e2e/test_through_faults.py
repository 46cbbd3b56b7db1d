"""The history of list views and of traded books is the same everywhere, whichever nodes fail."""

import random
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import json_lines, wait_for
from support.api import ask
from support.made_market import START, link, names_of, noise, prices_of, write_quotes
from support.nodes import NodeCluster
from support.small_market import start_feed

PUBLISHERS = range(3)  # So one is no home of a list view.
STEPS = 2600  # The index of groups then has two whole periods.
PAIR = {"S005", "S006"}


class ThreePublishers(NodeCluster):
    def write(self, settings: str = "", more: str = "") -> None:
        """Moves the gateways off the third publisher's port."""
        super().write(settings, more)
        self.file.write_text(self.file.read_text().replace(
            f"\nport = {self.port + 2}\n", f"\nport = {self.port + 5}\n"))

    def insist(self, path: str, publisher: int = 0, body: dict | None = None) -> dict:
        method = "PUT" if body else "GET"
        status, answer, _ = wait_for(
            lambda: (got := ask(self, method, f"/v1/{path}", body, publisher))[0] != 503 and got)
        assert status in (200, 201), answer
        return answer

    def crash(self, *names: str, loses_disk: bool = False) -> None:
        self.stop_nodes(*names, how=signal.SIGKILL)
        for name in names if loses_disk else ():
            shutil.rmtree(self.folder / name, ignore_errors=True)
        self.start_nodes(*names)
        self.wait_for_gateways()
        self.run("status", "--wait", 60, "--expect", "up")

    def faults(self) -> Iterator[None]:
        """Makes one at each turn."""
        yield self.crash(wait_for(self.leader))
        yield self.crash("publisher-1", "publisher-2", loses_disk=True)
        yield self.crash("judge-1")
        yield self.crash(*self.names("gateway"))
        yield self.crash("publisher-3")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[ThreePublishers]:
    with ThreePublishers(tmp_path, "window = 30\nmin_moves = 5", judge=2, publisher=3) as running:
        yield running


def spells_found(cluster: ThreePublishers, view: str, publisher: int) -> set[tuple[int, int]]:
    found, to = set(), START + STEPS
    symbols = "&".join(f"symbol={symbol}" for symbol in PAIR)
    while to:
        page = cluster.insist(f"groups?view={view}&{symbols}&from={START}&to={to}", publisher)
        found |= {(version, spell["group"]) for spell in page["spells"]
                  for version in range(spell["from"], spell["to"] + 1)}
        to = page["earlier"]
    return found


def test_every_publisher_finds_what_the_results_of_lists_say(cluster: ThreePublishers) -> None:
    draw, returns = random.Random(1), noise(STEPS, 20)
    for since in range(0, STEPS, 150):
        first = draw.randrange(6)
        link(returns, slice(first, first + 8), 0.8, since, since + draw.randrange(40, 150))
    views = {"all": names_of(20), "some": names_of(12)}
    for view, symbols in views.items():
        cluster.insist(f"views/{view}", body={"symbols": symbols})
    feed = cluster.spawn("feed", write_quotes(cluster.folder / "q.csv", prices_of(returns)))
    faults = cluster.faults()
    for due in range(START + 200, START + 2200, 400):
        wait_for(lambda due=due: (cluster.insist("range")["last"] or 0) >= due, 300)
        next(faults)
    assert feed.wait(300) == 0

    for view in views:
        groups = {}
        for first in range(START + 1, START + STEPS, 117):
            last = min(first + 116, START + STEPS)
            page = cluster.insist(f"results?view={view}&from={first}&to={last}", first % 3)
            assert page["gaps"] == []
            groups |= {result["version"]: result["groups"] for result in page["results"]}
        # These begin at each place in a run of edits.
        for version in range(START + 1000, START + 1017):
            alone = cluster.insist(f"results/{version}?view={view}", version % 3)
            assert alone["groups"] == groups[version]
        due = {(version, group["id"]) for version, listed in groups.items() for group in listed
               if PAIR <= set(group["members"])}
        assert len(due) > STEPS / 4
        for publisher in PUBLISHERS:
            assert spells_found(cluster, view, publisher) == due


def test_followed_trades_count_from_the_versions_that_were_confirmed(
        cluster: ThreePublishers) -> None:
    start_feed(cluster, history_s=40)
    cluster.insist("latest")
    books, draw = ["a", "b", "c"], random.Random(1)
    for book in books:
        cluster.insist(f"books/{book}", body={"positions": {"OLD": 1}})
    file, said = cluster.folder / "trades.csv", cluster.folder / "confirmed"
    file.touch()
    with said.open("w") as out:
        cluster.spawn("books", "follow", file, "--json", stdout=out)
    sent = {book: {"OLD": 1} for book in books}

    def trade(*trades: tuple[str, str, int]) -> None:
        with file.open("a") as more:
            more.writelines(f"{book},{symbol},{value}\n" for book, symbol, value in trades)
        for book, symbol, value in trades:
            sent[book][symbol] = value

    def trade_at_random() -> None:
        trade(*((draw.choice(books), f"S{draw.randrange(30)}", draw.randrange(5))
                for _ in range(40)))

    trade_at_random()
    for _ in cluster.faults():
        trade_at_random()
    trade(("c", "THE-END", 1))
    wait_for(lambda: "THE-END" in (text := said.read_text()) and text.endswith("\n"))
    batches = json_lines(said.read_text())

    def held(positions: dict[str, int]) -> dict[str, int]:
        return {symbol: value for symbol, value in positions.items() if value}

    for publisher, book in zip(PUBLISHERS, books):
        assert cluster.insist(f"books/{book}", publisher)["positions"] == held(sent[book])
        for version in {batch["first_version"] for batch in batches}:
            due = {"OLD": 1}
            for batch in batches:
                due |= batch["books"].get(book, {}) if batch["first_version"] <= version else {}
            found = cluster.insist(f"books/{book}?version={version}", publisher)["positions"]
            assert found == held(due), batches
