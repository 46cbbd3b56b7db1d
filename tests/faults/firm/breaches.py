"""One breach is one alert, and one end. The spec's rules, for values that are known only nearly."""

import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
Hold = Callable[..., Any]
REARM_STEPS = 30


@dataclass
class Over:
    """A group, or for `pnl` the book, that may be over the limit at a version."""

    group: int
    surely: bool
    members: frozenset[str] = frozenset()
    held: frozenset[str] = frozenset()
    """The members of which one is the book's largest position among them."""


@dataclass
class Cause:
    """What a rule has fired for, and until when it may have been and surely was carried on."""

    first: Over | None  # None if it fired before the record begins.
    maybe: int
    surely: int


@dataclass
class Breaches:
    """Takes the versions of one rule and book in order. `alerts` has the owner's outages too."""

    hold: Hold
    when: str
    alerts: list[Json]
    first: int
    last: int
    causes: dict[int, list[Cause]] = field(default_factory=dict)  # By their alert's version.

    def __post_init__(self) -> None:
        # An outage's notice names no rule. One interruption may be told again, and ends once.
        self.excused: set[int] = set()
        for rule in {alert["rule"] for alert in self.alerts}:
            told = [a for a in self.alerts if a["kind"] in ("interrupted", "resumed")
                    and a["rule"] == rule and a.get("since", a["version"]) <= self.last]
            pauses = "".join(alert["kind"][0] for alert in told)
            self.hold("alerted: each interruption ends", re.fullmatch("(i+r)*", pauses), told[-3:])
            for alert in told:
                self.excused.update(range(alert.get("since", alert["version"]), alert["version"]))
        self.fired = {(alert["version"], group): alert
                      for alert in self.alerts if alert["kind"] == self.when for group in
                      ([0] if self.when == "pnl" else [alert["group"], *alert["other_groups"]])}
        for version, _ in self.fired:
            if version < self.first:
                self.causes[version] = [Cause(None, self.first - 1, version)]

    def _carries(self, cause: Cause, over: Over) -> tuple[bool, bool]:
        """Whether it may, and whether it surely does."""
        if cause.first is None:
            return True, False
        if self.when in ("pnl", "sensitivity") or over.group == cause.first.group:
            return True, True
        if self.when == "share":
            return bool(cause.first.held & over.members), cause.first.held <= over.members
        common, names = len(cause.first.members & over.members), len(cause.first.members)
        if names > 32:  # Only some of them are remembered.
            return common > 0, common == names
        return (2 * common >= min(names, len(over.members)),) * 2

    def take(self, version: int, overs: Iterable[Over]) -> list[tuple[Over, Json]]:
        """Returns the alerts of that version, with what each is about."""
        alive = [cause for causes in self.causes.values() for cause in causes
                 if version - cause.maybe <= REARM_STEPS + 1]
        is_excused, found = version in self.excused, []
        for over in overs:
            may = [cause for cause in alive if self._carries(cause, over)[0]]
            must = [cause for cause in may
                    if self._carries(cause, over)[1] and version - cause.surely < REARM_STEPS]
            if alert := self.fired.pop((version, over.group), None):
                self.hold("alerted: not again before it rearms", not must, alert, must)
                self.causes.setdefault(version, []).append(Cause(over, version, version))
                found.append((over, alert))
            if over.surely and not is_excused and not may:
                self.hold("alerted: raised when due", alert, self.when, version, over,
                          self.alerts[-1:])
            for cause in may:
                cause.maybe = version
            for cause in must if over.surely and not is_excused else ():
                cause.surely = version
        for cause in alive if is_excused else ():  # Nobody saw it go under the limit.
            cause.maybe = version
        return found

    def finish(self) -> None:
        for (version, _), alert in self.fired.items():
            self.hold("alerted: about what was over the limit",
                      not self.first <= version <= self.last, alert)
        for since, causes in self.causes.items() if self.when != "crowd" else ():
            ends = [a["version"] for a in self.alerts
                    if a["kind"] == "ended" and a["rule"] and a["since"] == since]
            surely = max(cause.surely for cause in causes)
            maybe = max(cause.maybe for cause in causes)
            may_go_on = self.last <= maybe + REARM_STEPS + 1
            is_true = all(surely < end and (end <= maybe + 1 or may_go_on) for end in ends)
            self.hold("alerted: each breach ends once, and truly",
                      is_true and len(ends) <= 1 and (ends or may_go_on),
                      self.when, since, ends, surely, maybe, self.alerts[-1:])
