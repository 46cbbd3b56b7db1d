"""Counts how often each rule for following a new crowd loses it.

    comove gen --profile desk --seed 1 --rate 20000 --seconds 1500 --start 1700000000 --out 1.csv
    comove replay 1.csv --emerging --json > 1.jsonl
    python3 compare.py 1.jsonl ...
"""

import json
import sys
from collections import Counter
from collections.abc import Callable
from typing import Any

Groups = dict[int, set[str]]  # By id, largest first.
# From the open id, the members known of it, the groups and the newest event's id: the first two.
Rule = Callable[[int, set[str], Groups, int], tuple[int, set[str]]]


def closest(known: set[str], groups: Groups) -> tuple[int, int]:
    shared = ((other, len(known & members)) for other, members in groups.items())
    return max(shared, key=lambda pair: pair[1], default=(0, 0))


def newest_event(id: int, known: set[str], groups: Groups, event: int) -> tuple[int, set[str]]:
    return event if id not in groups and event in groups else id, known


def last_members(id: int, known: set[str], groups: Groups, event: int) -> tuple[int, set[str]]:
    heir, shared = closest(known, groups)
    id = heir if shared >= max(2, len(known) / 4) else id
    return id, groups.get(id, known)


def all_members(id: int, known: set[str], groups: Groups, event: int) -> tuple[int, set[str]]:
    heir, shared = closest(known, groups)
    own = len(known & groups.get(id, set()))
    id = heir if shared > max(1.1 * own, own + 1) else id
    return id, known | groups.get(id, set())


def larger_kin(id: int, known: set[str], groups: Groups, event: int) -> tuple[int, set[str]]:
    own = len(groups.get(id, ()))
    larger = (other for other in groups if len(groups[other]) > max(1.5 * own, own + 1))
    id = next((other for other in larger if len(known & groups[other]) >= 2), id)
    return id, known | groups.get(id, set())


def largest(id: int, known: set[str], groups: Groups, event: int) -> tuple[int, set[str]]:
    first = next(iter(groups), id)
    return first if len(groups.get(first, ())) > 1.5 * len(groups.get(id, ())) else id, known


def click(rule: Rule, versions: list[tuple[Groups, int]]) -> Counter[str]:
    id, known = next(iter(versions[0][0].items()))
    counts, astray = Counter(clicks=1), 0
    for groups, event in versions[1:]:
        before, (id, known) = id, rule(id, known, groups, event)
        top = len(next(iter(groups.values()), ()))
        astray = astray + 1 if top >= 20 and len(groups.get(id, ())) < top / 2 else 0
        counts["moves"] += id != before
        counts["lost"] |= astray >= 3
    return counts


def newest_rise(results: list[Any]) -> Any:
    rises = [one for result in results for one in result["events"] if one["kind"] != "broke_up"]
    return max(rises, key=lambda one: (one["version"], one["size"]), default={})


def main() -> None:
    rules: list[Rule] = [newest_event, last_members, all_members, larger_kin, largest]
    totals = {rule: Counter[str]() for rule in rules}
    for path in sys.argv[1:]:
        with open(path) as file:
            results = [json.loads(line) for line in file]
        rises = [newest_rise(results[: at + 1][-60:]) for at in range(len(results))]
        versions = [
            ({group["id"]: set(group["members"]) for group in result["groups"]}, rise.get("id", 0))
            for result, rise in zip(results, rises)
        ]
        for at, (result, rise) in enumerate(zip(results[:-25], rises)):
            if result["groups"] and result["version"] - rise.get("version", 0) <= 15:
                for rule in rules:
                    totals[rule].update(click(rule, versions[at:][:21]))
    for rule, counts in totals.items():
        print(rule.__name__, dict(counts))


if __name__ == "__main__":
    main()
