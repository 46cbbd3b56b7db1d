"""Alerts are recorded once, delivered under one id, true, and raised when due or else excused."""

import re
from collections import Counter, defaultdict
from datetime import datetime

from faults.firm.market import WINDOW, Window

REARM_STEPS = 30


def check(checks):
    notes, hold = checks.notes, checks.hold
    inboxes = [note["answer"].get("alerts", []) for note in notes["alerts"]]
    final = inboxes[0]
    for inbox in inboxes:
        hold("alerted: one inbox everywhere", final and inbox[:len(final)] == final)
    polled = [note["alert"] for note in notes["inbox"]]
    watched = notes["watched-alerts"][0]["messages"]
    hooked = [alert for note in notes["hook"] if note["status"] == 200 for alert in note["alerts"]]
    for note in notes["hook"]:
        hold("alerted: signed", note["signed"], note["at"])
    by_id = {alert["id"]: alert for alert in final}
    newest = max(by_id, default=0)
    for name, alerts in ("poller", polled), ("watch", watched), ("webhook", hooked):
        ids = [alert["id"] for alert in alerts]
        ids = list(dict.fromkeys(ids)) if name == "webhook" else ids
        hold("alerted: in order", ids == sorted(set(ids)), name)
        for each in by_id:
            hold(f"alerted: reaches the {name}", each in ids, by_id[each])
        for alert in alerts:
            if alert["id"] <= newest and not checks.may_be_dropped(alert["id"] / 1e6):
                hold("alerted: what was sent is recorded", by_id.get(alert["id"]) == alert, alert)
    for note in notes["inbox"]:
        time = datetime.fromisoformat(note["alert"]["time"]).timestamp()
        hold("alerted: at its true time", note["alert"]["version"] - 1 <= time <= note["at"] + 1,
             note["alert"])
    paged = {each for note in notes["paged"] for each in note["ids"]}
    for alert in final:
        hold("alerted: passes through Alertmanager",
             (alert["id"] in paged) == (alert["kind"] not in ("resumed", "ended")), alert)
        checks.seen[f"alerts: {alert['kind']} {alert.get('reason', '')}".strip()] += 1

    def repeats(alerts):
        return Counter((a["rule"], a["kind"], a["version"], a.get("group", a.get("reason")))
                       for a in alerts)

    for key, count in repeats(final).items():
        hold("alerted: recorded once", count == 1, key)
    # A breach whose end a restore has dropped ends again.
    sent = {alert["id"]: alert for alert in hooked if alert["kind"] != "ended"
            or alert["id"] in by_id or not checks.may_be_dropped(alert["id"] / 1e6)}
    for key, count in repeats(sent.values()).items():
        if checks.may_be_dropped(key[2]) and key[1] in ("interrupted", "resumed"):
            checks.seen["interruptions told again after a restore"] += count - 1
        else:
            hold("alerted: under one id", count == 1, key)
    for key, writes in list(checks.writes.items()):
        if key.startswith("rules/") and "noise" not in key:
            own = [alert for alert in final if alert["rule"] in ("", key.removeprefix("rules/"))]
            _check_rule(checks, key, writes[0]["body"], own)


def _values(checks, rule, version, group):
    """The least and the most that the rule may have seen."""
    if rule["when"] == "move":
        return [abs(group.get("move_sd", 0))] * 2
    books = checks.books_at(rule["book"], version)
    if rule["when"] == "share":
        values = [sum(book.get(member, 0) for member in group["members"]) / sum(book.values())
                  for book in books]
    elif checks.tuning:
        return 0, float("inf")  # The quotes are gone.
    else:
        window = Window(checks.as_stored, version - checks.market.first,
                        {"symbols": group["members"][:2], "threshold": 1, "window": WINDOW})
        values = [window.sensitivity(group["members"], book) for book in books]
    return min(values), max(values)


def _check_rule(checks, name, rule, alerts):
    hold = checks.hold
    # An outage's notice names no rule. One interruption may be told again, and ends once.
    for rule_named in {alert["rule"] for alert in alerts}:
        pauses = "".join(a["kind"][0] for a in alerts
                         if a["rule"] == rule_named and a["kind"] in ("interrupted", "resumed"))
        hold("alerted: each interruption ends", re.fullmatch("(i+r)*", pauses), name, pauses)
    excused = {version for alert in alerts if alert["kind"] == "resumed"
               for version in range(alert["since"], alert["version"])}
    fired = {(alert["version"], group): alert for alert in alerts if alert["kind"] == rule["when"]
             for group in [alert["group"], *alert["other_groups"]]}
    maybe_over, surely_over, members = {}, {}, defaultdict(set)
    for version in range(checks.first, checks.last + 1):
        result = checks.history.get((rule["view"], version))
        hold("a rule that was not checked says so", result or version in excused, name, version)
        if version in excused:  # Nobody saw a group go under the limit.
            maybe_over |= {each: version for each, at in maybe_over.items() if at == version - 1}
        now_over = []
        for group in result["groups"] if result else ():
            least, most = _values(checks, rule, version, group)
            alert = fired.pop((version, group["id"]), None)
            is_over = least > rule["above"] * 1.01 and version not in excused and not (
                "rests_on" in group and len(group["members"]) < 10)
            if alert:
                value = abs(alert["value"]) if alert["group"] == group["id"] else most
                hold("alerted: true", most > rule["above"] * 0.99
                     and least * 0.99 <= value <= most * 1.01, alert, least, most)
                hold("alerted: not again before it rearms",
                     version - surely_over.get(group["id"], 0) >= REARM_STEPS, alert)
            # Another group may have begun the breach: one with the same names, or for a
            # sensitivity any.
            kin = [at for each, at in maybe_over.items() if (
                rule["when"] == "sensitivity" or each == group["id"]
                or not members[each].isdisjoint(group["members"]))]
            if is_over and version - max(kin, default=checks.first) > REARM_STEPS + 1:
                hold("alerted: raised when due", alert, name, version, group["id"], least)
            if most > rule["above"] * 0.99:
                now_over.append(group["id"])
                members[group["id"]].update(group["members"])
            if alert or (is_over and version - surely_over.get(group["id"], 0) < REARM_STEPS):
                surely_over[group["id"]] = version
        maybe_over |= dict.fromkeys(now_over, version)
    for (version, _), alert in fired.items():
        hold("alerted: about a group that was shown",
             not checks.first <= version <= checks.last, alert)
