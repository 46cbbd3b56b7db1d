"""Holds the broker's record against what is promised of trades, gains, crowds and rights."""

import bisect
from collections import Counter
from typing import Any

import numpy as np

from faults.firm.breaches import Breaches, Json, Over
from faults.firm.broker import BOOKS, RULES, UNWINDS
from faults.firm.market import PLACE, SYMBOLS, Window
from reference.residuals import Table

MONEY = 1  # By which a sum may be out, beside a thousandth of itself.


class Ledger:
    """The books after each batch that the log has kept."""

    def __init__(self, checks: Any) -> None:
        tally = checks.notes["tally"][0]["answer"]["positions"]
        self.kept = [note for note in checks.notes["batch"]
                     if f"N{note['serial']}" in tally and note["status"] == 200]
        self.versions = [note["answer"]["first_version"] for note in self.kept]
        self.states: list[dict[str, Json]] = [{book: {"SERIAL": 0.5} for book in BOOKS}]
        for note in self.kept:
            self.states.append({book: {symbol: value for symbol, value
                                       in (held | note["books"][book]).items() if value}
                                for book, held in self.states[-1].items()})
        returns = checks.as_a_file if checks.tuning else checks.stored_returns(with_gaps=True)
        self.gains = {book: {
            version: sum(value * 1e-7 * returns[version - checks.market.first, PLACE[symbol]]
                         for symbol, value in self.at(version)[book].items() if symbol in PLACE)
            for version in range(checks.market.first, checks.last + 1)} for book in BOOKS}

    def at(self, version: int) -> dict[str, Json]:
        return self.states[bisect.bisect(self.versions, version)]

    def gain(self, book: str, after: int, last: int) -> float:
        return float(sum(self.gains[book].get(each, 0) for each in range(after + 1, last + 1)))


def check(checks: Any) -> None:
    for kind, key in ("tally", "positions"), ("broker's alerts", "alerts"):
        first = list(checks.notes[kind][0]["answer"][key])
        for note in checks.notes[kind]:
            checks.hold(f"one answer: {kind}", list(note["answer"][key])[:len(first)] == first,
                        note["host"])
    ledger, alerts = Ledger(checks), checks.notes["broker's alerts"][0]["answer"]["alerts"]
    for alert in alerts:
        checks.seen[f"broker: {alert['kind']} {alert.get('reason', '')}".strip()] += 1
    for key, count in Counter((a["rule"], a["kind"], a["version"], a.get("book"), a.get("group"),
                               a.get("reason")) for a in alerts).items():
        checks.hold("alerted: recorded once", count == 1, key)
    _trades(checks, ledger)
    # Where quotes are deleted, only a feed with no late ones says what the returns were.
    if not checks.tuning or not any(
            "ballast" not in line for result in checks.history.values()
            for line in [*result["missing_lines"], *result["late_quotes"]]):
        _gains(checks, ledger)
        _losses(checks, ledger, alerts)
        _residuals(checks)
    _crowds(checks, alerts)
    _marks(checks)
    _clients(checks)


def _trades(checks: Any, ledger: Ledger) -> None:
    hold, batches = checks.hold, {note["serial"]: note for note in checks.notes["batch"]}
    kept = {note["serial"]: state for note, state in zip(ledger.kept, ledger.states[1:])}
    hold("trades: versions rise", ledger.versions == sorted(ledger.versions))
    for serial, note in batches.items():
        hold("trades: each batch is taken", note["status"] == 200, serial, note["answer"])
        hold("durable: batches", serial in kept or checks.may_be_dropped(note["at"])
             or checks.may_be_dropped(note["began"]), serial, note["at"])
    for note in checks.notes["copy"]:
        batch = batches[note["serial"]]
        if checks.era(batch["began"]) == checks.era(note["at"]):
            hold("trades: a copy changes nothing",
                 (note["status"], note["answer"]) == (200, batch["answer"])
                 if note["serial"] == note["newest"] else note["status"] == 412, note)
    times = [note["at"] for note in ledger.kept]
    for note in checks.notes["traded"]:
        held, confirmed = note["answer"]["positions"], bisect.bisect(times, note["asked"])
        hold("durable: confirmed trades are honoured",
             held["SERIAL"] >= ledger.states[confirmed][note["book"]]["SERIAL"], note)
        if held["SERIAL"] in kept:
            hold("trades: all or none", held == kept[held["SERIAL"]][note["book"]], note)
    for note in checks.notes["past traded"]:
        if note["version"] >= checks.first or note["status"] == 200:
            due = ledger.at(note["version"])[note["book"]]
            hold("durable: a traded book's past", note["answer"].get("positions") == due,
                 due["SERIAL"], note["answer"].get("positions", {}).get("SERIAL"), note)


def _is_near(given: float, due: float) -> bool:
    return abs(given - due) <= MONEY + abs(due) / 1000


def _gains(checks: Any, ledger: Ledger) -> None:
    for note in checks.notes["gains"] + checks.notes["past gains"]:
        answer = note["answer"]
        if not checks.hold("gains are answered", "books" in answer or checks.deletes, note):
            continue
        for book in answer.get("books", ()):
            if book["name"] in BOOKS and answer["to"] <= checks.last and not checks.is_void(
                    note, answer["to"]):
                due = ledger.gain(book["name"], book["from"], answer["to"])
                checks.hold("true: gains", _is_near(book["gain"], due), note["at"], note["host"],
                            book["name"], book["from"], answer["to"], book["gain"], due)


def _losses(checks: Any, ledger: Ledger, alerts: list[Json]) -> None:
    for name, rule in RULES.items():
        for book in ([rule["book"]] if "book" in rule else BOOKS) if rule["when"] == "pnl" else ():
            own = [alert for alert in alerts if alert["rule"] in ("", name)
                   and alert.get("book", book).split("@")[0] == book]
            breaches = Breaches(checks.hold, "pnl", own, checks.first, checks.last)
            for version in range(checks.first, checks.last + 1):
                gain = ledger.gain(book, version - rule.get("steps", 30), version)
                excess = -gain / rule["above"]
                for _, alert in breaches.take(version, [Over(0, excess > 1.01)] * (excess > 0.99)):
                    checks.hold("alerted: a true loss", _is_near(alert["value"], gain), alert, gain)
            breaches.finish()


def _unwinds(checks: Any) -> dict[int, Json]:
    return {result["version"]: result for note in checks.notes["past unwinds"]
            for result in note["answer"]["results"]}


def _residuals(checks: Any) -> None:
    [factors], results = checks.notes["factors"], _unwinds(checks)
    table, returns = Table.from_csv(factors["table"]), (
        checks.as_a_file if checks.tuning else checks.as_stored)
    residuals = np.array([table.residuals(SYMBOLS, row)
                          for row in returns[:checks.last - checks.market.first + 1]])
    for version, result in results.items():
        if version > factors["view"]["first_version"] + UNWINDS["window"] + 1:
            flaws = list(Window(residuals, version - checks.market.first, UNWINDS).flaws(result))
            checks.hold("true: residual groups", not flaws, version, flaws)
    for note in checks.notes["unwinds"]:
        version = note["answer"]["version"]
        if checks.first <= version <= checks.last and not checks.is_void(note, version):
            checks.hold("one answer: residual groups",
                        results.get(version, {}).get("groups") == note["answer"]["groups"], version)


def _crowds(checks: Any, alerts: list[Json]) -> None:
    own, results = [alert for alert in alerts if alert["rule"] in ("", "crowds")], _unwinds(checks)
    breaches = Breaches(checks.hold, "crowd", own, checks.first, checks.last)
    for version in range(checks.first, checks.last + 1):
        checks.hold("a rule that was not checked says so",
                    version in results or version in breaches.excused, "crowds", version)
        breaches.take(version, [
            Over(group["id"], "rests_on" not in group and "warming_up" not in group,
                 frozenset(group["members"]))
            for group in results.get(version, {}).get("groups", ())
            if len(group["members"]) >= RULES["crowds"]["size"]])
    breaches.finish()


def _marks(checks: Any) -> None:
    marks = checks.notes["marked"]
    for alert in (each for note in checks.notes["broker's inbox"]
                  for each in note["answer"]["alerts"]):
        own = [note for note in marks if note["id"] == alert["id"]]
        if not own or any(note["status"] == 200 and not checks.may_be_dropped(note["at"])
                          for note in own):
            checks.hold("durable: marks", alert["state"] == ("acknowledged" if own else "open"),
                        alert, own)


def _clients(checks: Any) -> None:
    inboxes = {note["user"]: note["answer"]["alerts"] for note in checks.notes["client's alerts"]}
    for note in checks.notes["shut out"]:
        if checks.may_be_dropped(note["at"]) or checks.may_be_dropped(note["began"]):
            continue
        for alert in inboxes[note["user"]]:
            checks.seen[f"clients: {alert['kind']} {alert.get('reason', '')}".strip()] += 1
            checks.hold("private: a dismissed user's rules", alert["kind"] != "crowd" and not (
                alert["kind"] == "share" and "shut" in alert["book"]), note, alert)
