"""Whether `id` and `since` follow each group, judged from one view's results."""


def breaches(results, step):
    """`results` are by version, and may have gaps."""
    since = {}
    for version, result in sorted(results.items()):
        where = f"{version} {result['view']}"
        before = _members_by_id(results.get(version - step))
        if len(_members_by_id(result)) < len(result["groups"]):
            yield f"{where}: two groups share an id"
        for group in result["groups"]:
            name, first, members = group["id"], group["since"], set(group["members"])
            if since.setdefault(name, first) != first:
                yield f"{where}: group {name} is there since {first}, and was since {since[name]}"
            if first > version or first in results and name not in _members_by_id(results[first]):
                yield f"{where}: group {name} did not appear at {first}"
            for elder, earlier in before.items():
                shared = len(members & earlier)
                if elder == name and not shared:
                    yield f"{where}: group {name} has none of its members left"
                if elder != name and 2 * shared > len(members | earlier):
                    yield f"{where}: group {elder} is much the same, but is now {name}"


def _members_by_id(result):
    return {group["id"]: set(group["members"]) for group in result["groups"]} if result else {}
