"""Holds a record against each promise."""

import bisect
import functools
import itertools
from collections import Counter, defaultdict

from faults.firm import alert_checks, broker_checks, crowd, tapes
from faults.firm.market import LINES, SYMBOLS, WINDOW, Market, Window
from faults.firm.verdict import Verdict
from faults.firm.world import THRESHOLD

MARKS = ("missing_lines", "overdue_lines", "silent_lines", "late_quotes")
REVOKED_S, LATE_S, READING_S = 2, 2, 0.25


def _essence(result):
    return [result.get(key) for key in ("groups", "definition", "proven", "threshold", *MARKS)]


class Checks(Verdict):
    """An *era* lasts from one restore to the next. What a restore dropped is held only to truth."""

    def __init__(self, notes):
        super().__init__()
        self.notes = defaultdict(list)
        for note in notes:
            self.notes[note["kind"]].append(note)
        market, end = self.notes["market"][0], self.notes["end"][0]
        self.market, self.tuning = Market(market["seed"], market["first"]), market["tuning"]
        self.deletes = "retention_bytes" in self.tuning
        self.first, self.last = end["first"], end["last"]
        self.as_a_file = self.market.returns_as_a_file()
        self.writes = defaultdict(list)
        for note in self.notes["written"]:
            self.writes[note["key"]].append(note)
        self.history = {}
        self.shown = [(note, note["message"]) for note in self.notes["message"]
                      if note["message"]["type"] == "result" and note["user"] == "ann"]
        self.shown += [(n, n["answer"]) for n in self.notes["latest"] if n["status"] == 200]
        for check in (self._one_answer, self._durable_quotes, self._durable_changes, self._true,
                      self._replayable, self._ordered, self._timely, self._private, self._spells,
                      self._events, self._moved):
            check()
        alert_checks.check(self)
        broker_checks.check(self)
        tapes.check(self)
        for note in self.notes["trouble"]:
            self.hold("procedures work", False, note["at"], note["text"])

    @functools.cached_property
    def as_stored(self):
        return self.stored_returns()

    def stored_returns(self, with_gaps=False):
        """A restored site exports the version at which a quote came the second time."""
        def counted_for(time, version):
            due = time // 10**9 + 1
            result = self.history.get(("default", due))
            was_complete = result and not any(result.get(mark) for mark in MARKS)
            return due if was_complete and self.may_be_dropped(due) else version

        return self.market.returns_as_stored(
            ((time, symbol, price, counted_for(time, version))
             for time, symbol, price, version in self.notes["export"][0]["quotes"]), with_gaps)

    def era(self, time):
        return bisect.bisect([note["at"] for note in self.notes["restoring"]], time)

    def may_be_dropped(self, time):
        return any(note["kept"] <= time <= note["at"] for note in self.notes["restoring"])

    def is_held(self, note):
        """A restore refuses named tokens until the story has reinstated them."""
        return note["status"] == 401 and any(
            start["at"] < note["at"] < end["at"] + REVOKED_S
            for start, end in zip(self.notes["restoring"], self.notes["restored"]))

    def is_void(self, note, version):
        return any(start["kept"] - 1 <= version <= start["at"] and note["at"] <= start["at"] + 1
                   for start in self.notes["restoring"])

    def books_at(self, book, version):
        """The positions that it may have had. Each trade sets all that any trade does."""
        possible = []
        for note in self.writes[f"books/{book}"]:
            if note["answer"]["first_version"] <= version or note["method"] == "PUT":
                held = {"CASH": 1e6} | {k: v for k, v in note["body"]["positions"].items() if v}
                possible = [*possible, held] if self.may_be_dropped(note["at"]) else [held]
        return possible

    def _one_answer(self):
        tables = defaultdict(dict)
        for note in self.notes["history"]:
            if self.hold("history answers", note["status"] == 200, note):
                for result in note["answer"]["results"]:
                    tables[note["host"]][note["view"], result["version"]] = result
                for gap in note["answer"]["gaps"]:
                    if note["host"] == self.notes["history"][0]["host"]:
                        self.seen[f"gaps in history: {gap['cause']}"] += gap["to"] - gap["from"] + 1
        for table in tables.values():
            self.history |= table
        deleted = max((gap["to"] for note in self.notes["history"]
                       for gap in note["answer"].get("gaps", ()) if gap["cause"] == "deleted"),
                      default=0)
        self.hold("durable: history goes only by a limit",
                  not deleted or self.deletes, deleted)
        self.first = max(self.first, deleted + 1)
        for (host, table), (key, result) in itertools.product(tables.items(), self.history.items()):
            self.hold("one answer: publishers' histories", key[1] < self.first
                      or _essence(table.get(key, {})) == _essence(result), host, key)
        firsts, browsed = {}, self.notes["browsed"]
        shown = {(note["view"], result["version"]): note for note, result in reversed(self.shown)}
        for note in browsed:
            first = shown.get((note["view"], note["version"]))
            if first and first["at"] < note["at"] - 1 and not self.is_void(first, note["version"]):
                self.hold("one answer: never denied", note["status"] != 404, note)
        for note, result in self.shown + [(n, n["answer"]) for n in browsed if n["status"] == 200]:
            key = note["view"], result["version"]
            is_void = self.is_void(note, key[1])
            other = firsts.setdefault((key, is_void and 1 + self.era(note["at"])), result)
            self.hold("one answer: screens", _essence(other) == _essence(result), key, note["at"])
            if self.first <= key[1] <= self.last and not is_void:
                self.hold("one answer: looked up later",
                          _essence(self.history.get(key, {})) == _essence(result), key, note["at"])

    def _durable_quotes(self):
        export = self.notes["export"][0]
        self.hold("procedures work", export["status"] == 0, "export", export["said"])
        stored = Counter((time, symbol, price) for time, symbol, price, _ in export["quotes"])
        for (time, symbol, price), count in stored.items():
            due = self.market.prices[time // 10**9 + 1 - self.market.first, SYMBOLS.index(symbol)]
            self.hold("durable: stored once, as sent", (count, price) == (1, due), time, symbol)
        for line, places in LINES.items():
            acked = [note for note in self.notes["acked"] if note["line"] == line]
            first = self.last - WINDOW if self.tuning else self.market.first
            for version in range(first, acked[-1]["version"] + 1):
                prices, time = self.market.prices[version - self.market.first], self.market.stamp
                self.hold("durable: acknowledged batches", all(
                    (time(version), SYMBOLS[at], prices[at]) in stored for at in places
                ), line, version)
            for note in self.notes["cursor"]:
                owed = [each["version"] for each in acked
                        if each["at"] < note["at"] and not self.may_be_dropped(each["at"])]
                if note["line"] == line and owed:
                    self.hold("durable: cursors", note["version"] >= max(owed), note)
        for note in self.notes["producer stopped"]:
            self.hold("producers stop only at a restore", self.era(note["at"]) > 0, note)

    def _durable_changes(self):
        for note in self.notes["read"]:
            writes = self.writes[note["key"]]
            before = [each for each in writes if each["at"] < note["asked"]]
            if note["status"] in (0, 503) or self.is_held(note) or not before:
                continue
            while len(before) > 1 and self.may_be_dropped(before[-1]["at"]) and (
                    self.era(before[-1]["at"]) < self.era(note["at"])):
                before.pop()
            if note["status"] == 404 and self.may_be_dropped(before[0]["at"]) and (
                    self.era(before[-1]["at"]) < self.era(note["at"])):
                continue  # A restore has dropped every write.
            tried = [each["body"] for each in self.notes["writing"]
                     if each["key"] == note["key"] and before[-1]["at"] < each["at"] < note["at"]]
            self.hold("durable: confirmed changes are honoured", any(
                _shows(note["answer"], body) for body in [before[-1]["body"], *tried]), note)
        for note in self.notes["refused"]:
            earlier = [each["at"] for each in self.writes[note["key"]] if each["at"] < note["at"]]
            self.hold("a change can be repeated", self.is_held(note) or note["status"] == 412
                      and earlier and self.may_be_dropped(earlier[-1]), note)
        for note in self.notes["latest"]:
            self.hold("a view and its token stay",
                      note["status"] in (0, 200, 503) or self.is_held(note), note)
        for note in self.notes["past book"]:
            if note["version"] >= self.first or note["status"] == 200:
                self.hold("durable: a book's past", note["answer"].get("positions")
                          in self.books_at(note["book"], note["version"]), note)

    def _definitions(self, view, result, is_void):
        if view == "default":
            return [{"threshold": THRESHOLD, "window": WINDOW}]
        writes = self.writes[f"views/{view}"]
        due = [n for n, note in enumerate(writes) if not self.may_be_dropped(note["at"])
               and note["answer"]["first_version"] <= result["version"]]
        used = [n for n, note in enumerate(writes)
                if note["answer"]["definition"] == result["definition"]]
        if not is_void and not self.may_be_dropped(result["version"]):
            self.hold("a definition holds from its first version",
                      used and used[-1] >= max(due, default=0), view, result["version"])
        return [writes[n]["body"] for n in used]

    def _true(self):
        results = {(*key, False): result for key, result in self.history.items()}
        for note, result in self.shown:
            if self.is_void(note, result["version"]):
                results[note["view"], result["version"], True] = result
        for (view, version, is_void), result in results.items():
            definitions = self._definitions(view, result, is_void)
            is_marked = any("ballast" not in line
                            for mark in MARKS for line in result.get(mark, ()))
            self.seen["results that name a line"] += is_marked
            self.seen["proven results"] += bool(result.get("proven"))
            self.hold("true: undisputed", "disputed" not in result, view, version)
            for promise, returns, applies in (
                    ("true", self.as_stored, not is_void and not self.tuning),
                    ("faithful", self.as_a_file, not is_marked)):
                if applies and definitions:
                    flaws = min(list(Window(returns, version - self.market.first, each)
                                     .flaws(result)) for each in definitions)
                    self.hold(promise, not flaws, view, version, flaws)

    def _replayable(self):
        for note in self.notes["replay"]:
            self.hold("procedures work", note["status"] == 0, "replay", note["view"], note["said"])
            digests = dict(note["digests"])
            first = min(digests, default=0) if self.deletes else 0
            newest = self.history.get((note["view"], self.last), {}).get("definition")
            for (view, version), result in self.history.items():
                is_alike = (view, result.get("definition")) == (note["view"], newest)
                if is_alike and "digest" in result and version >= first:
                    self.hold("replayable", digests.get(version) == result["digest"], view,
                              version, digests.get(version))

    def _ordered(self):
        screens = defaultdict(list)
        for note in self.notes["message"]:
            screens[note["screen"], note["view"]].append(note["message"] | {"at": note["at"]})
        for message in self.notes["watched"][0]["messages"]:
            screens["watch", message.get("for")].append(message | {"at": 0})
        for (screen, view), messages in screens.items():
            covers = [each for each in messages if each["type"] in ("result", "skipped")]
            spans = [(m.get("from", m.get("version")), m.get("to", m.get("version")))
                     for m in covers]
            for before, after in zip(spans, spans[1:]):
                self.hold("ordered", after[0] == before[1] + 1, screen, view, before, after)
            if "@" in str(view) or not view:
                continue
            self.hold("screens go on", spans and spans[-1][1] >= self.last, screen, view)
            for skip in (each for each in covers if each["type"] == "skipped"):
                self.seen[f"skipped: {skip['reason']}"] += skip["to"] - skip["from"] + 1
                if skip["reason"] in ("not kept", "slow reader") and screen != "watch":
                    continue
                for version in range(skip["from"], skip["to"] + 1):
                    result = self.history.get((view, version), {})
                    self.hold("ordered: a skip's reason", "digest" not in result
                              or result.get("no_quotes") or self.is_void(skip, version),
                              screen, view, version, skip)

    def _moved(self) -> None:
        for note in self.notes["crowd"]:
            for view, covers in note["screens"]:
                self.hold("screens go on", covers[-1][1] > note["until"] - 9, view, covers[-1])
                for before, (first, last, content) in zip(covers, covers[1:]):
                    self.hold("ordered", first == before[1] + 1, view, before, first)
                    result = self.history.get((view, last))
                    self.hold("one answer: moved screens",
                              content == crowd.mark(result["digest"], result["groups"]) if result
                              else content == "pipeline behind", view, first, last, content)

    def _timely(self):
        for note, result in self.shown:
            age = note["at"] - result["version"]
            if note["kind"] == "latest":
                self.hold("never stale in disguise", result["late"]
                          or note["asked"] - result["version"] <= LATE_S, note["view"], note["at"])
            elif not any(each["start"] <= note["at"] <= each["at"] + 1
                         for each in self.notes["held"]):
                still = sum(max(0, min(it["at"], note["at"]) - max(it["start"], result["version"]))
                            for it in self.notes["stood still"])
                self.hold("timely or marked",
                          result["late"] or 0 <= age <= LATE_S + READING_S + still,
                          note["view"], note["host"], result["version"], age, result["age_ms"])
        decided = [result["stages_ms"].get("decided", 0) for result in self.history.values()]
        self.seen["slowest decision, ms"] = round(max(decided, default=0))

    def _private(self):
        for note in self.notes["pried"]:
            self.hold("private: strangers",
                      note["status"] in (0, 404, 503) or self.is_held(note), note)
        for gone in self.notes["dismissed"]:
            reads = [note for note in self.notes["guest"] if note["user"] == gone["user"]]
            self.hold("a guest could read", any(note["status"] == 200 for note in reads), gone)
            for note in reads:
                if note["asked"] > gone["at"] + REVOKED_S:
                    self.hold("private: dismissed users", note["status"] != 200, note, gone["at"])
            for note in self.notes["message"]:
                if note["user"] == gone["user"] and note["message"]["type"] == "result":
                    self.hold("private: their streams", note["message"]["version"]
                              <= gone["at"] + REVOKED_S, note["host"], note["at"], gone)

    def _spells(self):
        for note in self.notes["spells"]:
            if self.hold("the search answers", note["status"] == 200, note):
                first = max(self.first, (note["answer"]["earlier"] or 0) + 1)
                found = {(version, spell["group"]) for spell in note["answer"]["spells"]
                         for version in range(max(first, spell["from"]), spell["to"] + 1)
                         if (note["view"], version) in self.history}
                due = {(version, group["id"]) for (view, version), result in self.history.items()
                       for group in result["groups"] if view == note["view"] and version >= first
                       and {"S000", "S001"} <= set(group["members"])}
                self.hold("one answer: spells", found == due, note["host"], note["view"],
                          sorted(found - due)[:5], sorted(due - found)[:5])

    def _events(self):
        for note in self.notes["events"]:
            if self.hold("history answers", note["status"] == 200, note) and not self.deletes:
                for seen, result in self.shown:
                    version = result["version"]
                    if (seen["view"] == note["view"] and "events" in result
                            and self.first <= version <= self.last
                            and not self.is_void(seen, version)):
                        listed = [e for e in note["answer"]["events"] if e["version"] == version]
                        self.seen["events compared"] += len(listed)
                        self.hold("one answer: events", listed == result["events"], note["host"],
                                  note["view"], listed, result["events"])


def _shows(answer, body):
    if "positions" in body:
        return "positions" in answer and all(
            answer["positions"].get(name, 0) == value for name, value in body["positions"].items()
        ) and answer["shares"] == body.get("shares", [])
    return all(answer.get(field) in (value, f"{value}@user:ann") for field, value in body.items())
