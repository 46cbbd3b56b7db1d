"""Whether windows were cut as spec/sealing.md says, and results named the lines they lacked."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from faults.line import SECOND

# A window waits this long after its close for a line that is making progress.
LONGEST_WAIT_S = 1.5
# A line is surely making progress if it had a quote acknowledged this recently.
PROGRESS_S = 0.2
# The main log gives up on a site that it has not heard for 150 ms. This is one tick less.
UNHEARD_S = 0.13


@dataclass
class Seal:
    """What the results of one version say of it. Times are Unix seconds."""

    at: float
    missing: set
    quiet: set  # The lines that are overdue or silent.
    known_at: float  # When the first of them reached a client.


@dataclass
class Run:
    """One run of a small line."""

    line: str
    opened: float
    ending: float = math.inf  # When it first could have sent its end.
    ended: float = math.inf  # When that was acknowledged.
    quotes: list = field(default_factory=list)  # The stored ones, in the order of the log.


@dataclass
class Quote:
    stamp_ns: int
    version: float  # Infinite if it is not sealed.
    sent: float
    acked: float


class Sealing:
    def __init__(self, record, tolerance_s):
        self._record, self._tolerance_s, self._step = record, tolerance_s, record.rules.step
        settings = record.events["settings"][0]["settings"]
        self._grace_ns = settings["grace_ms"] * 10**6
        self._max_wait_s = settings["max_wait_ms"] / 1000
        self._seals, self._runs = _seals(record), _runs(record)
        self._given_up_at = {
            (line, version): seal["sealed"]
            for seal in record.events["site seal"] for line in seal["missing"]
            for version in self._seals if seal["previous"] < version <= seal["version"]
        }

    def breaches(self):
        yield from self._quotes_follow_the_cuts()
        yield from self._seals_wait()
        yield from self._sites_wait()
        yield from self._late_load_is_named()
        for symbol, run in self._runs.items():
            yield from self._quotes_count_when_due(symbol, run)
            yield from self._progress_is_waited_for(run)
        for version, seal in self._seals.items():
            yield from self._lines_are_named(version, seal)

    def _due(self, stamp_ns):
        return (stamp_ns // (self._step * SECOND) + 1) * self._step

    def _sealed_at(self, line, version, seal):
        """When the version was closed to the line: by its site, if that went on without it."""
        return min(seal.at, self._given_up_at.get((line, version), math.inf))

    def _is_cut_off(self, line, at):
        """A site that is cut off acknowledges quotes of which the main log knows nothing."""
        return any(
            line in cut["lines"] and cut["since"] <= at <= cut["at"] + self._tolerance_s
            for cut in self._record.events["site cut off"]
        )

    def _stands_still(self, run, seal):
        """Up to the seal, the line's site did not answer the line either, and later it did."""
        return run.line in self._record.run.get("site_lines", ()) and any(
            quote.sent < seal.at - UNHEARD_S
            and seal.at - self._tolerance_s < quote.acked < math.inf
            for quote in run.quotes
        )

    def _missed(self, due, version):
        """The seals that a quote came too late for."""
        return [(v, seal) for v, seal in self._seals.items() if due <= v < version] \
            if version > due else []

    def _quotes_follow_the_cuts(self):
        """A late quote shows which version was open, and nothing after it may count earlier.

        At a site it shows nothing of the kind, since a later version may be the first to come late.
        """
        first_open = 0
        for cut in self._record.events["cut"]:
            if (cut["line"] or "probe") in self._record.run.get("site_lines", ()):
                first_open = 0
            version = cut["version"] or math.inf
            if version < max(cut["due"], first_open) or cut["version"] % self._step:
                yield f"a quote due at {cut['due']} counts for {version}, with {first_open} open"
            if cut["version"] > cut["due"]:
                first_open = max(first_open, version)

    def _seals_wait(self):
        for version, seal in self._seals.items():
            newly_missing = seal.missing - self._seals.get(version - self._step, seal).missing
            earliest = version + (self._max_wait_s if newly_missing else 0)
            if not earliest - self._tolerance_s <= seal.at <= seal.known_at + self._tolerance_s:
                yield (f"{version} was sealed at {seal.at:.3f}, not between {earliest:.3f} "
                       f"and its result at {seal.known_at:.3f}")
        for result in self._record.standing_answers():
            seal = self._seals.get(result["version"])
            if seal and set(result["missing_lines"]) != seal.missing:
                yield f"{result['version']}: the results differ in their missing lines"

    def _sites_wait(self):
        """A site waits for a line as the main log does, unless that has sealed the version."""
        for (line, version), at in self._given_up_at.items():
            before = version - self._step
            is_first = before in self._seals and (line, before) not in self._given_up_at
            earliest = min(version + (self._max_wait_s if is_first else 0), self._seals[version].at)
            if at < earliest - self._tolerance_s and not self._record.is_lost(version, at):
                yield f"{version} was sealed without {line} at {at:.3f}, before {earliest:.3f}"

    def _progress_is_waited_for(self, run):
        for version, seal in self._seals.items():
            was_missing = run.line in self._seals.get(version - self._step, seal).missing
            if run.line not in seal.missing or was_missing or self._is_cut_off(run.line, seal.at):
                continue
            at = self._sealed_at(run.line, version, seal)
            before = at - self._tolerance_s
            moves = any(
                before - PROGRESS_S < quote.sent and quote.acked < before
                and quote.acked - quote.stamp_ns / SECOND < LONGEST_WAIT_S
                for quote in run.quotes
            )
            if moves and at < version + LONGEST_WAIT_S - self._tolerance_s:
                yield f"{version} did not wait for {run.line}, which was making progress"

    def _late_load_is_named(self):
        """A line that sends in order of time had passed no version that it missed."""
        passed = defaultdict(int)
        for cut in self._record.events["cut"]:
            if line := cut["line"]:
                for version, seal in self._missed(cut["due"], cut["version"] or math.inf):
                    if line not in seal.missing | seal.quiet and passed[line] < version:
                        yield f"{version} lacks quotes of {line}, and does not name it"
                if self._record.run["has_disorder"]:
                    passed[line] = max(passed[line], cut["due"] - self._step)

    def _quotes_count_when_due(self, symbol, run):
        earlier = []
        for quote in run.quotes:
            due, name = self._due(quote.stamp_ns), f"{symbol} at {quote.stamp_ns}"
            missed = self._missed(due, quote.version)
            sealed = max([due, *(self._sealed_at(run.line, *each) for each in missed)])
            if quote.version > due and quote.acked < sealed - self._tolerance_s:
                is_unheard = self._is_cut_off(run.line, sealed) or (
                    missed and all(self._stands_still(run, seal) for _, seal in missed)
                )
                if (missed or quote.version < math.inf) and not is_unheard:
                    yield f"{name} was acknowledged before a seal that left it out"
            if quote.version in self._seals and quote.sent > self._seals[quote.version].known_at:
                yield f"{name} counts for a result that was out before it was sent"
            for version, seal in missed:
                was_open = run.quotes[0].version <= version
                if was_open and run.line not in seal.missing:
                    if not any(self._may_pass(each, version, seal) for each in earlier):
                        yield f"{version} lacks {name}, and does not name {run.line}"
            earlier.append(quote)

    def _passes(self, stamp_ns, version):
        return stamp_ns >= version * SECOND + self._grace_ns

    def _may_pass(self, quote, version, seal):
        """A small line sends each stamp as a heartbeat too, and that needs no grace."""
        return self._passes(quote.stamp_ns, version) or (
            quote.stamp_ns >= version * SECOND and quote.sent < seal.at + self._tolerance_s
        )

    def _lines_are_named(self, version, seal):
        lines = defaultdict(list)
        for run in self._runs.values():
            if run.opened < seal.known_at:
                lines[run.line].append(run)
        # A site that is not heard is named beside a line of its own.
        sites = {f"site.{site}" for line, site in self._record.run.get("site_lines", {}).items()
                 if line in seal.missing}
        for line in seal.missing - {*lines, *self._record.run["lines"], *sites}:
            yield f"{version} names {line}, which had never opened"
        for line, runs in lines.items():
            if line in seal.missing and self._had_passed(runs[-1], version, seal):
                yield f"{version} names {line}, which had passed it or ended"
            if line not in seal.missing and self._cannot_have_passed(runs, version, seal):
                yield f"{version} does not name {line}, which had not passed it"

    def _had_passed(self, run, version, seal):
        if self._is_cut_off(run.line, seal.at) or self._stands_still(run, seal):
            return False
        before = self._sealed_at(run.line, version, seal) - self._tolerance_s
        return run.ended < before or any(
            quote.acked < before and self._passes(quote.stamp_ns, version) for quote in run.quotes
        )

    def _cannot_have_passed(self, runs, version, seal):
        quotes = [quote for run in runs for quote in run.quotes]
        return (
            any(quote.version <= version for quote in quotes)
            and all(run.ending > seal.known_at for run in runs)
            and not any(
                quote.sent < seal.known_at and self._may_pass(quote, version, seal)
                for quote in quotes
            )
        )


def _seals(record):
    seals = {}
    for event in record.results("message", "latest", "early"):
        result = record.answers.get(event["message"].get("answer"), event["message"])
        if "stages_ms" in result:  # The Python client does not pass them on.
            at = result["version"] + result["stages_ms"]["sealed"] / 1000
            quiet = {*result.get("overdue_lines", ()), *result["silent_lines"]}
            first = Seal(at, set(result["missing_lines"]), quiet, event["at"])
            seal = seals.setdefault(result["version"], first)
            seal.known_at = min(seal.known_at, event["at"])
    return seals


def _runs(record):
    """By symbol, in the order of their opening."""
    events = record.events
    runs = {event["symbol"]: Run(event["line"], event["at"]) for event in events["opened"]}
    for event in reversed(events["ending"]):
        runs[event["symbol"]].ending = event["at"]
    for event in reversed(events["receipt"]):
        if event["ended"]:
            runs[event["symbol"]].ended = event["at"]
    acked_at = record.acknowledgements()
    sent = {(quote["symbol"], quote["ts"]): quote for quote in events["sent"]}
    for row in events["stored"]:
        if quote := sent.get((row["symbol"], row["ts"])):
            acked = acked_at.get((row["symbol"], quote["number"]), math.inf)
            runs[row["symbol"]].quotes.append(
                Quote(row["ts"], row["version"] or math.inf, quote["at"], acked)
            )
    return runs
