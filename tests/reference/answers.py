"""What events, charts, related names and followers must say, by the prices alone.

Each check takes JSON as docs/api.md describes it, and raises AssertionError if it is not true.
"""

from dataclasses import replace

import numpy as np

from reference.series import Series

# How far back an event may look, in places.
HINDSIGHT = 120
NEWEST = 60
# Larger groups are judged by a sample of this size.
SAMPLE = 32
CROWD = 10
SHOWN = 1e-4


def is_doubtful(group):
    return "rests_on" in group or group.get("warming_up", False)


def check_event(returns, view, event, group):
    """`group` is the event's, from the result of its `listed_at`."""
    where = f"version {event['version']}, group {event['id']} {event['kind']}"
    assert not is_doubtful(group), f"{where}: it rests on one step or is warming up"
    size = event["size_before" if event["kind"] == "broke_up" else "size"]
    assert size == len(group["members"]), f"{where}: it has {len(group['members'])} members"
    if view.emerging:  # Each of its edges is a change of correlation, and the result has those.
        assert event["kind"] != "broke_up" and size >= CROWD, f"{where}: it is no new crowd"
        return

    now = Series(returns, event["version"], view)
    members = now.columns(group["members"])
    oldest = min(HINDSIGHT, max(60, 2 * now.size))
    earlier = [
        Series(returns, event["version"], view, lag=oldest * quarter // 4).mean_correlation(members)
        for quarter in (1, 2, 3, 4)
    ]
    mean, clear = now.mean_correlation(members), min(0.05, 15 / now.size)
    slack = 0.03 if size > SAMPLE or view.robust else 1e-3
    figures = f"its correlation is {mean:.3f}, and was {np.round(earlier, 3)}"
    if event["kind"] == "broke_up":
        units, listed = now.units[:, members], group["mean_correlation"]
        assert (units.T @ units).min() < view.threshold, f"{where}: its edges are intact"
        assert mean < min(listed, max(listed, *earlier) - clear + slack), f"{where}: {figures}"
    else:
        assert mean > max(earlier[-1], min(earlier) + clear) - slack, f"{where}: {figures}"


def check_newest_steps(returns, view, event, group):
    """The newest 60 steps bear out the event of a plain view whose window has 120 or more."""
    where = f"version {event['version']}, group {event['id']} {event['kind']}"
    now = Series(returns, event["version"], view)
    members = now.columns(group["members"])
    if event["kind"] == "broke_up":
        newest = Series(returns, event["version"], replace(view, window=NEWEST))
        kept = newest.mean_correlation(members) / group["mean_correlation"]
        assert kept < 0.8, f"{where}: the newest steps keep {kept:.2f} of its correlation"
    else:
        older = Series(returns, event["version"], replace(view, window=now.size - NEWEST), NEWEST)
        added = now.mean_correlation(members) - older.mean_correlation(members)
        assert added > 0.04, f"{where}: the newest steps add {added:.3f} to its correlation"


def check_detail(series, detail):
    """The paths and the correlations of /v1/results/VERSION/groups/ID."""
    where = f"version {series.version}, group {detail['id']}"
    shown = series.columns(detail["shown"])
    paths = [(series.columns(detail["members"]), detail["mean_path_bp"])]
    paths += [([column], path) for column, path in zip(shown, detail["paths_bp"], strict=True)]
    for members, path in paths:
        true = series.path_bp(members, detail["times"])
        assert np.allclose(path, true, 0, 0.006), f"{where}: a path is not that of the prices"
        move = series.move_bp(members)
        assert abs(path[-1] - move) < 0.006, f"{where}: a path does not end at {move}"
    true = series.units[:, shown].T @ series.units[:, shown]
    assert np.allclose(detail["correlations"], true, 0, SHOWN), f"{where}: wrong correlations"


def check_related(series, result, answer, limit=20):
    """The lists of /v1/related, for a symbol or a group of `result`."""
    group_of = {name: group["id"] for group in result["groups"] for name in group["members"]}
    if "symbol" in answer:
        own = [answer["symbol"]]
    else:
        own = [name for name, group in group_of.items() if group == answer["group"]]
    where = f"version {series.version}, names related to {own[0]}"
    true = series.correlations_with(series.columns(own))
    true[series.columns(own)] = 0
    for side, sign in ("with", 1), ("against", -1):
        sizes = np.sort(sign * true[sign * true > SHOWN])[::-1][:limit]
        given = [sign * entry["correlation"] for entry in answer[side]][:len(sizes)]
        is_best = len(given) == len(sizes) and np.allclose(given, sizes, 0, SHOWN)
        assert is_best, f"{where}: the strongest {side} are {sizes}"
        for entry in answer[side]:
            name, value = entry["symbol"], true[series.column[entry["symbol"]]]
            assert abs(entry["correlation"] - value) < SHOWN, f"{where}: {name} has {value}"
            assert entry.get("group") == group_of.get(name), f"{where}: {name}'s group is wrong"


def check_followers(series, result, answer):
    """The whole lists of /v1/results/VERSION/followers. Rounding may settle a tie either way."""
    where = f"version {series.version}, followers"
    groups = result["groups"]
    ids = [group["id"] for group in answer["groups"]]
    assert ids == [group["id"] for group in groups], f"{where}: they are of other groups"
    true = np.zeros((len(groups), len(series.column)))
    for row, group in zip(true, groups):
        if not is_doubtful(group):
            row[:] = series.correlations_with(series.columns(group["members"]))
    true[:, series.columns(name for group in groups for name in group["members"])] = 0
    closest = np.abs(true).max(0, initial=0)
    due = set(np.flatnonzero(closest >= series.view.threshold + SHOWN))
    seen = set()
    for row, listed in zip(true, answer["groups"]):
        for side, sign in ("with", 1), ("against", -1):
            for name, column in zip(listed[side], series.columns(listed[side])):
                least = max(series.view.threshold, closest[column]) - SHOWN
                is_right = column not in seen and sign * row[column] >= least
                assert is_right, f"{where}: {name} is not {side} group {listed['id']}"
                seen.add(column)
    left_out = [series.returns.symbols[column] for column in due - seen]
    assert not left_out, f"{where}: they leave out {left_out}"
