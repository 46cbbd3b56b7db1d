"""The promises, as they hold for screens that take groups first.

What such a screen is shown is compared with history, whose whole results the other checks judge.
"""

from collections import defaultdict

from faults.record import DELIVERY_FIELDS

LATE_S = 2
GRAPH_FIELDS = ("edges", "digest", "graph_missing", "disputed")
FORM_FIELDS = (*DELIVERY_FIELDS, *GRAPH_FIELDS, "graph_pending", "stages_ms")


def _only(message, fields):
    return {key: value for key, value in message.items() if key in fields}


def _groups_part(result):
    return {key: value for key, value in result.items() if key not in FORM_FIELDS}


class GroupsFirst:
    """`lateness_s` is how old a message may be on arrival without having been late when sent."""

    def __init__(self, record, may_be_held, lateness_s):
        self._record, self._may_be_held, self._lateness_s = record, may_be_held, lateness_s
        self._screens = defaultdict(list)
        for event in record.events["early"]:
            self._screens[event["screen"]].append(event)
        self._stored = defaultdict(list)
        for event in record.results("history"):
            result = record.answers[event["message"]["answer"]]
            self._stored[event["view"], result["version"]].append(result)
        for event in record.events["graphless"]:
            self._stored[event["view"], event["result"]["version"]].append(event["result"])

    def _shown(self, kind):
        """Each message of that type which the log did not lose, and what history says of it."""
        for event in self._record.events["early"]:
            message = event["message"]
            if message["type"] != kind:
                continue
            # A graph describes groups that came before it, and so perhaps before a loss.
            at = event["at"] if kind == "result" else message["version"]
            if not self._record.is_lost(message["version"], at):
                yield event, message, self._stored[event["view"], message["version"]]

    def groups_can_be_looked_up(self):
        for event, result, stored in self._shown("result"):
            if not stored or any(_groups_part(each) != _groups_part(result) for each in stored):
                yield f"{result['version']}: history lacks what {event['screen']} was shown"
        for event, graph, stored in self._shown("graph"):
            if any(_only(each, GRAPH_FIELDS) != _only(graph, GRAPH_FIELDS) for each in stored):
                yield f"{graph['version']}: {event['screen']} was told of another graph"

    def nothing_is_disputed(self):
        for (view, version), stored in self._stored.items():
            if any("disputed" in result for result in stored):
                yield f"{version} {view}: the whole graph disputes its groups"

    def versions_are_ordered(self):
        step = self._record.rules.step
        for name, events in self._screens.items():
            covered = 0
            for event in events:
                message = event["message"]
                if message["type"] in ("result", "skipped"):
                    first = message.get("version") or message["from"]
                    if covered and first != covered + step:
                        yield f"{event['at']:.3f}: {name} got {first} after {covered}"
                    covered = message.get("version") or message["to"]
            view = events[0]["view"]
            owed = [v for v in self._record.versions() if view in self._record.era(v).views]
            if covered < max(owed, default=0):
                yield f"{name} heard of nothing after {covered}"

    def graphs_follow_their_groups(self):
        for name, events in self._screens.items():
            awaited, told = set(), set()
            for event in events:
                kind, version = event["message"]["type"], event["message"].get("version")
                if kind == "result":
                    awaited.add(version)
                elif kind == "graph" and version in awaited - told:
                    told.add(version)
                elif kind == "graph":
                    yield f"{event['at']:.3f}: {name} did not await the graph of {version}"
            for version in sorted(awaited - told):
                is_passed_over = version + self._record.rules.step in told
                if is_passed_over and not self._record.is_lost(version, version):
                    yield f"{name} was never told of the graph of {version}"

    def ages_are_honest(self):
        for event, result, _ in self._shown("result"):
            is_old = event["at"] - result["version"] > LATE_S + self._lateness_s
            if result["late"] != (result["age_ms"] > LATE_S * 1000) or (
                is_old and not result["late"] and not self._may_be_held(event)
            ):
                yield f"{event['at']:.3f}: {event['screen']} was not told the age of its groups"
