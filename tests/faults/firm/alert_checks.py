"""Alerts are recorded once, delivered under one id, true, and raised when due or else excused."""

from collections import Counter
from datetime import datetime

from faults.firm.breaches import Breaches, Over
from faults.firm.market import WINDOW, Window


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
    breaches = Breaches(checks.hold, rule["when"], alerts, checks.first, checks.last)
    for version in range(checks.first, checks.last + 1):
        result = checks.history.get((rule["view"], version))
        checks.hold("a rule that was not checked says so", result or version in breaches.excused,
                    name, version)
        overs, values = [], {}
        for group in result["groups"] if result else ():
            least, most = values[group["id"]] = _values(checks, rule, version, group)
            is_firm = not ("rests_on" in group and len(group["members"]) < 10)
            members = frozenset(group["members"])
            books = checks.books_at(rule["book"], version) if "book" in rule else ()
            if most > rule["above"] * 0.99:
                overs.append(Over(group["id"], least > rule["above"] * 1.01 and is_firm, members,
                                  members & {symbol for book in books for symbol in book}))
        for over, alert in breaches.take(version, overs):
            least, most = values[over.group]
            checks.hold("alerted: true", alert["group"] != over.group
                        or least * 0.99 <= abs(alert["value"]) <= most * 1.01, alert, least, most)
    breaches.finish()
