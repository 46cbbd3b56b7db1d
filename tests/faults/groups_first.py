"""The promises, as they hold for screens that take groups first.

What such a screen is shown is compared with history, whose whole results the other checks judge.
"""

from collections import defaultdict

from faults.record import GRAPH_FIELDS, groups_part

GRAPHLESS_IN_A_ROW = 4
# Those of a result that the Python client passes on as the API has them.
PYTHON_FIELDS = (
    "view", "groups", "searchers", "missing_lines", "late_quotes", "silent_lines", "overdue_lines",
)


def _only(message, fields):
    return {key: value for key, value in message.items() if key in fields}


def _agrees(shown, stored):
    if "groups_part" in shown:
        return shown["groups_part"] == groups_part(stored)
    if "stages_ms" in shown:
        return groups_part(shown) == groups_part(stored)
    same_aid = shown["unaided"] == stored.get("unaided", False)
    return same_aid and _only(shown, PYTHON_FIELDS) == _only(stored, PYTHON_FIELDS)


class GroupsFirst:
    def __init__(self, record, tolerance_s):
        self._record, self._tolerance_s = record, tolerance_s
        self._screens = defaultdict(list)
        for event in record.events["early"]:
            self._screens[event["screen"]].append(event)
        self._stored = defaultdict(list)
        for event in record.results("history"):
            result = record.answers[event["message"]["answer"]]
            self._stored[event["view"], result["version"]].append(result)
        for result in record.graphless():
            self._stored[result["view"], result["version"]].append(result)

    def _shown(self, kind):
        """Each message of that type which the log did not lose, and what history says of it."""
        for event in self._record.events["early"]:
            message = event["message"]
            if message["type"] != kind or "not_kept" in message:  # skips.py judges those.
                continue
            # A graph describes groups that came before it, and so perhaps before a loss.
            at = event["at"] if kind == "result" else message["version"]
            if not self._record.is_lost(message["version"], at):
                yield event, message, self._stored.get((event["view"], message["version"]), [])

    def groups_can_be_looked_up(self):
        for event, result, stored in self._shown("result"):
            if not stored or not all(_agrees(result, each) for each in stored):
                yield f"{result['version']}: history lacks what {event['screen']} was shown"
        for event, graph, stored in self._shown("graph"):
            if any(_only(each, GRAPH_FIELDS) != _only(graph, GRAPH_FIELDS) for each in stored):
                yield f"{graph['version']}: {event['screen']} was told of another graph"

    def look_ups_agree(self):
        """Groups are in the log before any screen has them, so no publisher may deny them."""
        polls = self._record.results("early latest") + [
            event for event in self._record.events["early look-up"]
            if event["status"] < 500 and not self._record.is_lost(event["version"], event["known"])
        ]
        for event in polls:
            answer = event["message"]
            version = event.get("version") or answer["version"]
            stored = self._stored.get((event["view"], version), [])
            if answer["type"] != "result" or not any(_agrees(answer, each) for each in stored):
                yield (f"{event['at']:.3f}: {event['publisher']} answered {answer} "
                       f"for the groups of {version} {event['view']}")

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
                elif "not_kept" in event["message"] and event["publisher"]:
                    # A publisher gives up many at once, and our clients each by itself.
                    told |= {each for each in awaited if each <= version}
                elif kind == "graph" and version in awaited - told:
                    told.add(version)
                elif kind == "graph":
                    yield f"{event['at']:.3f}: {name} did not await the graph of {version}"
            for version in sorted(awaited - told):
                is_passed_over = version + self._record.rules.step in told
                if is_passed_over and not self._record.is_lost(version, version):
                    yield f"{name} was never told of the graph of {version}"

    def aid_is_told(self):
        """The farm searches whole graphs, so it cannot help where several in a row never came."""
        step = self._record.rules.step
        graphless = {(result["view"], result["version"]) for result in self._record.graphless()}
        for (view, version), [result, *_] in self._stored.items():
            recent = range(version - GRAPHLESS_IN_A_ROW * step, version + 1, step)
            lacks_graphs = all((view, each) in graphless for each in recent)
            if result["searchers"] and (result.get("unaided") or lacks_graphs):
                yield f"{version} {view}: the farm cannot have helped, and the result says it did"

    def missing_graphs_are_told(self):
        """Only a stream of whole results is stale for `no graph`, and only if groups are ahead."""
        decided_at = defaultdict(dict)
        for (view, version), [result, *_] in self._stored.items():
            decided_at[view][version] = version + result["stages_ms"]["decided"] / 1000
        for kind in "message", "latest", "early", "early latest":
            for event in self._record.events[kind]:
                stale, at = event["message"], event["at"] + self._tolerance_s
                if stale["type"] != "stale" or stale["reason"] != "no graph":
                    continue
                # Our clients pass on a publisher's reason beside a version of their own.
                is_ahead = not event["publisher"] or self._record.is_lost(at, at) or any(
                    version > stale["last_version"] and decided <= at
                    for version, decided in decided_at[event["view"]].items()
                )
                if kind.startswith("early") or not is_ahead:
                    yield f"{event['at']:.3f}: {event['publisher']} falsely blamed the graph"
