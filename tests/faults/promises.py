"""One check for each promise. Each yields a sentence for every breach that a record shows."""

import itertools
import random
from collections import Counter, defaultdict

from faults import evidence, naming, splits
from faults.groups_first import GroupsFirst
from faults.instruments import count_instruments
from faults.line import SECOND
from faults.overdue import Overdue
from faults.quoting import Faithfulness, Quoting
from faults.sayings import Sayings
from faults.sealing import Sealing
from faults.sketch import Sketch
from faults.skips import Skips
from reference import Window
from reference.returns import returns_from

LATE_S = 2
REFUSED_AHEAD_S = 1
# From a client's socket or pipe to its note in the record.
READING_S = 0.1
# How long after its deadline a `stale` message may take to be written and read.
STALE_NOTICE_S = 0.25
# Fewer are checked sooner than worker processes start.
SYMBOLS_FOR_WORKERS = 500


class Checker:
    """`tolerance_s` bounds the difference between the recorder's clock and the cluster's."""

    def __init__(self, record, faults=(), samples=10, tolerance_s=0.05):
        self._record, self._faults, self._samples = record, faults, samples
        self._tolerance_s, self._step = tolerance_s, record.rules.step
        self._returns = returns_from(record.closing_quotes, record.rules, record.splits())
        self._quoting = Quoting(record)
        self._find_live()

    def _find_live(self):
        record = self._record
        # Streams never go back, so only history has the results that replaced lost ones.
        replacements = [
            event for event in record.results("history")
            if record.is_lost(event["message"]["version"], event["message"]["version"])
        ]
        self._live = defaultdict(set)
        for event in record.results("message", "latest") + replacements:
            self._live[event["view"], event["message"]["version"]].add(event["message"]["answer"])

    def breaches(self):
        """The breaches of each promise, by its name."""
        return {name: [b for each in some for b in each()] for name, some in self.checks().items()}

    def checks(self):
        early = GroupsFirst(self._record, self._tolerance_s)
        return {
            "durable": (
                self._load_is_stored, self._probes_are_stored,
                lambda: splits.breaches(self._record),
            ),
            "replayable": (self._replay_agrees,),
            "true": (
                self._results_are_right, self._instruments_are_counted,
                self._groups_keep_their_names, early.nothing_is_disputed, early.aid_is_told,
                Sayings(self._record, self._returns).breaches,
            ),
            "sealed by the rules": (Sealing(self._record, self._tolerance_s).breaches,),
            "ordered": (
                self._screens_are_ordered, self._crowd_is_ordered, self._skips_are_true,
                early.versions_are_ordered, early.graphs_follow_their_groups,
            ),
            "timely or marked": (self._ages_are_honest, self._ages_cover_the_wait),
            "never stale in disguise": (
                self._latest_is_current, self._screens_are_told, self._quoting.silence_is_told,
                early.missing_graphs_are_told,
            ),
            "one answer": (
                self._screens_agree, self._history_agrees, self._look_ups_agree,
                self._summaries_agree, self._subscribers_agree, early.groups_can_be_looked_up,
                early.look_ups_agree,
            ),
            "faithful to the feed": (
                Faithfulness(self._record, self._returns).breaches, Overdue(self._record).breaches,
            ),
        }

    def _load_is_stored(self):
        [stored], totals = self._record.events["load stored"], self._record.run["load"]
        if stored["difference"]:
            yield f"load: {stored['difference']}"
        if totals is None:
            yield "load: a producer gave up"
        elif not 0 < totals["acked"] <= stored["count"] <= totals["sent"]:
            yield f"load: {stored['count']} quotes are stored, of {totals}"

    def _probes_are_stored(self):
        events = self._record.events
        refused, acked_at = set(), self._record.acknowledgements()
        for receipt in events["receipt"]:
            symbol, through = receipt["symbol"], receipt["through"]
            if through < receipt["owed"]:
                yield f"{receipt['at']:.3f}: {symbol} went back from {receipt['owed']} to {through}"
            refused |= {(symbol, n) for a, b in receipt["refusals"] for n in range(a, b + 1)}
        if not acked_at:
            yield "no probe quote was acknowledged"

        def content(quote):
            return quote["symbol"], quote["ts"], quote["bid"], quote["ask"]

        stored = Counter(map(content, events["stored"]))
        for quote in events["sent"]:
            key, copies = (quote["symbol"], quote["number"]), stored.pop(content(quote), 0)
            is_owed = key in acked_at and not self._record.is_lost(acked_at[key], quote["at"])
            allowed = [0] if key in refused else [1] if is_owed else [0, 1]
            if copies not in allowed:
                yield f"{quote['at']:.3f}: quote {key} is stored {copies} times, not {allowed}"
            stamp = quote["ts"] / SECOND
            if copies and stamp > acked_at.get(key, stamp) + REFUSED_AHEAD_S + self._tolerance_s:
                yield f"{quote['at']:.3f}: quote {key} is from the future, and was stored"
            if key in refused and stamp < quote["at"] + REFUSED_AHEAD_S - self._tolerance_s:
                yield f"{quote['at']:.3f}: quote {key} was refused for no reason"
        yield from (f"{quote} is stored, and was never sent" for quote in stored)

    def _live_results(self):
        for (view, version), names in sorted(self._live.items()):
            for name in sorted(names):
                yield view, version, self._record.answers[name]

    def _shown_results(self):
        """Also those whose graphs never came, and whose groups no judge has checked again."""
        graphless = ((each["view"], each["version"], each) for each in self._record.graphless())
        return sorted([*self._live_results(), *graphless], key=lambda shown: shown[:2])

    def _replay_agrees(self, views=None):
        replayed = {(e["view"], e["version"]): e["digest"] for e in self._record.events["replayed"]}
        for view, version, result in self._live_results():
            if views and view not in views:
                continue
            if result["digest"] != (digest := replayed.get((view, version))):
                yield f"{version} {view}: digest {result['digest']} replays as {digest}"

    def _results_are_right(self):
        """Every result by its own groups' edges, and some by the whole graph."""
        results, exact, jobs = self._shown_results(), self._chosen_for_exactness(), []
        for i, (name, version, result) in enumerate(results):
            era = self._record.era(version)
            if (result["view"], result["step"]) != (name, self._step):
                yield f"{version} {name}: the result is for another view"
            if name in era.views:
                is_short = len(result["groups"]) < era.rules.groups
                jobs.append((era, name, result, is_short or i in exact))
            else:
                yield f"{version} {name}: the view was not in force"
        if len(self._returns.symbols) < SYMBOLS_FOR_WORKERS:
            yield from _check_results(self._returns, jobs)
            return
        shares = [jobs[k::evidence.WORKERS] for k in range(min(len(jobs), evidence.WORKERS))]
        with evidence.workers() as pool:
            for breaches in pool.map(_check_results, itertools.repeat(self._returns), shares):
                yield from breaches

    def _instruments_are_counted(self):
        counts = count_instruments(self._record, self._returns)
        for view, version, result in self._shown_results():
            if (stated := result["instruments"]) != (count := counts.get(version)):
                yield f"{version} {view}: the result says {stated} instruments, the log {count}"

    def _chosen_for_exactness(self):
        """The places of the first result after each fault's start, and of random others."""
        results = self._shown_results()
        chosen = set(random.Random(1).sample(range(len(results)), min(self._samples, len(results))))
        for fault, view in itertools.product(self._faults, self._record.views):
            later = (i for i, (of, v, _) in enumerate(results) if of == view and v > fault.start)
            chosen.update(itertools.islice(later, 1))
        return chosen

    def _groups_keep_their_names(self):
        for view in self._record.views:
            results = {v: result for of, v, result in self._shown_results() if of == view}
            yield from naming.breaches(results, self._step)

    def _screens_are_ordered(self):
        for event in self._record.events["client quit"]:
            yield f"{event['at']:.3f}: {event['screen']} quit"
        for name, events in self._record.screens().items():
            covered = None
            for event in events:
                covered = covered or event.get("after")
                if span := _span(event.get("message")):
                    if span[1] < span[0] or covered and span[0] != covered + self._step:
                        yield f"{event['at']:.3f}: {name} got {span} after {covered}"
                    covered = span[1]
            view = events[0]["view"]
            owed = [v for v in self._record.versions() if self._is_owed(view, v)]
            if (covered or 0) < max(owed, default=0):
                yield f"{name} heard of nothing after {covered}"

    def _is_owed(self, view, version):
        return view in self._record.era(version).views

    def _crowd_is_ordered(self):
        """A screen's two links may each miss what the other brought."""
        newest, covered = Counter(), defaultdict(set)
        for line in self._record.crowd:
            if span := _span(line.get("message", line)):
                link = line["screen"], line["link"]
                if span[0] <= newest[link]:
                    yield f"crowd screen and link {link} got {span} after {newest[link]}"
                newest[link] = span[1]
                covered[line["screen"]].update(range(span[0], span[1] + 1, self._step))
        for screen in range(self._record.run["crowd"]):
            if unheard := sorted(set(self._record.versions()) - covered[screen]):
                yield f"crowd screen {screen} heard nothing of {unheard}"

    def _skips_are_true(self):
        events = [
            event for kind in ("message", "subscribed", "early")
            for event in self._record.events[kind]
        ]
        skips = Skips(self._record, self._quoting, self._tolerance_s)
        return skips.breaches([*events, *self._crowd_events("skipped")])

    def _may_be_held(self, event):
        """A bare client cannot blame the publisher for time spent on the way. Ours must notice."""
        return event.get("held") or event["publisher"] and any(
            fault.holds_messages and fault.start <= event["at"] <= fault.end + 2 * LATE_S
            for fault in self._faults
        )

    def _crowd_events(self, kind, lost=False):
        """Its screens share threads, so after an outage their handshakes delay their reads."""
        outages = [fault for fault in self._faults if not fault.single]
        view = self._record.views[0]
        for line in self._record.crowd:
            if line["type"] == kind:
                at = line["arrival_ns"] / SECOND
                held = any(fault.start <= at <= fault.end for fault in outages)
                if self._record.is_lost(line.get("version", 0), at) and not lost:
                    continue
                yield {"at": at, "publisher": line["publisher"], "view": view, "message": line,
                       "held": held, "unread_ms": line.get("unread_ms", 0)}

    def _ages_are_honest(self):
        events = self._record.results(
            "message", "latest", "subscribed", "early", "early latest", lost=True
        )
        for event in [*events, *self._crowd_events("result", lost=True)]:
            message = event["message"]
            version, late = message["version"], message["late"]
            who = f"{event['at']:.3f}: {version} from {event['publisher'] or event['screen']}"
            if late != (message["age_ms"] > LATE_S * 1000):
                yield f"{who} has late = {late} and age_ms = {message['age_ms']}"
            if event["at"] < version - self._tolerance_s:
                yield f"{who} came before its window closed"
            # A screen that stood still knows only that the result came since it last looked.
            unread_s = max(READING_S, event.get("unread_ms", 0) / 1000)
            age_s = event.get("asked", event["at"] - unread_s) - version
            if age_s > LATE_S + self._tolerance_s and not late and not self._may_be_held(event):
                yield f"{who} was over {age_s:.3f} s old and not marked late"

    def _ages_cover_the_wait(self):
        """A stated age must reach every moment that provably came before the message's writing.

        Slow reading cannot move these moments, so no client is excused and none is given time.
        """
        decided_ms = {}
        for view, version, result in self._shown_results():
            stated = result["stages_ms"]["decided"]
            decided_ms[view, version] = min(stated, decided_ms.get((view, version), stated))
        lacked_at = self._last_seen_lacking()
        events = self._record.results("message", "latest", "subscribed", "early", "early latest")
        for event in [*events, *self._crowd_events("result")]:
            version, age_ms = event["message"]["version"], event["message"]["age_ms"]
            key = event["view"], version
            moments = {
                "it was asked for": event.get("asked") or event.get("dialed", version),
                "it was decided": version + decided_ms.get(key, 0) / 1000,
            }
            # A publisher has a version's groups while it still lacks the whole result.
            if not event.get("kind", "").startswith("early"):
                lacked = lacked_at.get((event["publisher"], *key), version)
                moments["its publisher still lacked it"] = lacked
            for what, moment in moments.items():
                if moment - version > age_ms / 1000 + self._tolerance_s:
                    yield (f"{event['at']:.3f}: {version} from {event['publisher']} has age_ms = "
                           f"{age_ms}, but {what} at {1000 * (moment - version):.0f}")

    def _last_seen_lacking(self):
        """By publisher, view and version, the last poll that got an older version.

        Only a process that ran before the close counts: an earlier one may have sent the result.
        A publisher also forgets its results when their view is removed, or the log loses its tail.
        """
        lacked_at = {}
        for poll in self._record.events["latest"]:
            newest = poll["message"].get("version") or poll["message"].get("last_version") or 0
            resets = [era.after for era in self._record.eras if poll["view"] not in era.views]
            resets += [int(loss["at"]) for loss in self._record.events["tail lost"]]
            known = max(
                newest, int(poll["since"] + self._tolerance_s),
                *(reset for reset in resets if reset < poll["at"]),
            )
            after = known // self._step * self._step
            for version in range(after + self._step, int(poll["asked"]) + 1, self._step):
                lacked_at[poll["publisher"], poll["view"], version] = poll["asked"]
        return lacked_at

    def _latest_is_current(self):
        for kinds in ("message", "latest"), ("early", "early latest"):
            first_had = {}
            for event in sorted(self._record.results(*kinds), key=lambda e: e["at"]):
                publisher, version = event["publisher"], event["message"]["version"]
                since = first_had.setdefault((publisher, event["view"], version), event["at"])
                if event.get("asked", since) - since > self._step + 1 + self._tolerance_s:
                    yield f"{event['at']:.3f}: {publisher} still served {version} as current"
        for event in self._record.events["latest"] + self._record.events["early latest"]:
            if not self._may_be_latest(event):
                yield f"{event['at']:.3f}: /v1/latest gave {event['status']} {event['message']}"

    def _may_be_latest(self, event):
        return (event["status"], event["message"]["type"]) in ((200, "result"), (503, "stale"))

    def _screens_are_told(self):
        """No heartbeat may follow a long gap that was not announced, nor anything from `watch`."""
        limit_s = self._step + 1 + STALE_NOTICE_S
        for name, events in self._record.screens(early=True).items():
            current_at = None
            for event in events:
                kind = event.get("message", {}).get("type")
                overdue = current_at and event["at"] - current_at > limit_s
                proves = kind == "heartbeat" or event["publisher"] is None
                if overdue and proves and not self._may_be_held(event):
                    yield f"{event['at']:.3f}: {name} had no result or warning for {limit_s} s"
                if kind == "stale":
                    current_at = None
                elif kind in ("result", "connected") or event["kind"] == "connected":
                    current_at = event["at"]

    def _screens_agree(self):
        for (view, version), names in self._live.items():
            if len(names) > 1:
                yield f"{version} {view}: screens got {len(names)} different answers"
        hashes = defaultdict(set)
        for event in self._crowd_events("result"):
            line = event["message"]
            hashes[line["version"]].add(line["groups_hash"])
            if "message" in line and self._differs(event["view"], line["message"], ["groups"]):
                yield f"{line['version']}: the crowd got other groups than the rest"
        yield from (f"{v}: the crowd disagrees" for v, seen in hashes.items() if len(seen) > 1)

    def _differs(self, view, message, fields):
        answers = map(self._record.answers.get, self._live.get((view, message["version"]), ()))
        return any(answer.get(key) != message.get(key) for answer in answers for key in fields)

    def _subscribers_agree(self):
        """The Python client passes on most of a result's fields, and not the message itself."""
        fields = (
            "view", "digest", "edges", "groups", "missing_lines", "late_quotes", "silent_lines",
            "overdue_lines",
        )
        for event in self._record.results("subscribed"):
            if self._differs(event["view"], event["message"], fields):
                yield f"{event['message']['version']}: {event['screen']} got another answer"

    def _history_agrees(self):
        kept = {
            (event["publisher"], event["view"], event["message"]["version"]): event["message"]
            for event in self._record.results("history")
        }
        for publisher in {event["publisher"] for event in self._record.events["history page"]}:
            for (view, version), names in self._live.items():
                if kept.get((publisher, view, version), {}).get("answer") not in names:
                    yield f"{version} {view}: the history on {publisher} lacks it, or differs"

    def _look_ups_agree(self):
        """A publisher may be unable to say, but may not deny a result or give another."""
        for event in self._record.events["look-up"]:
            names = self._live.get((event["view"], event["version"]), ())
            if self._record.is_lost(event["version"], event["known"]):
                continue
            if event["status"] < 500 and event["message"].get("answer") not in names:
                yield (f"{event['at']:.3f}: {event['publisher']} answered {event['message']} "
                       f"for {event['version']} {event['view']}")

    def _summaries_agree(self):
        first = {}
        for event in self._record.events["summary"]:
            body = first.setdefault(event["path"], event["body"])
            if event["status"] != 200 or event["body"] != body:
                yield f"{event['publisher']} fails, or differs from the first, on {event['path']}"


def _span(message):
    """The first and last version that a message covers, if any."""
    kind = message and message["type"]
    if kind == "skipped":
        return message["from"], message["to"]
    return (message["version"], message["version"]) if kind == "result" else None


def _check_results(returns, jobs):
    breaches = []
    for era, name, result, is_exact in jobs:
        narrowed, view = era.narrowed(returns, name, result), era.views[name]
        result = result | {"instruments": len(narrowed.symbols)}  # The true count is judged apart.
        try:
            window = (
                Window(narrowed, result["version"], view) if is_exact
                else Sketch(narrowed, view, result)
            )
            if "digest" not in result:
                result |= {"edges": window.edges, "digest": window.digest()}
            window.check(result)
        except (AssertionError, KeyError) as error:
            breaches.append(f"{result['version']} {result['view']}: {error}")
    return breaches
