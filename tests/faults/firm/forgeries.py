"""Each forgery of a sound record with a guest must breach its promise."""

import json
from collections.abc import Callable

from faults.firm.breaches import Json
from faults.firm.checks import Checks


def _message(note):
    return note["kind"] == "message" and note["user"] == "ann" and note["message"].get("groups")


def _history(note):
    return note["kind"] == "history" and note["view"] == "default"


def _of(kind):
    return lambda note: note["kind"] == kind


def _shrink_groups(notes):
    for note in notes:
        note["answer"]["results"][0]["groups"][0]["members"].pop()


def _change_alerts(change):
    def forge(notes):
        for note in notes:
            note["answer"]["alerts"] = [new for old in note["answer"]["alerts"]
                                        for new in (change(old) if "book" in old else [old])]

    return forge


def _drop_the_brokers(kind: str) -> Callable[[list[Json]], None]:
    def forge(notes: list[Json]) -> None:
        for note in notes:
            note["answer"]["alerts"] = [it for it in note["answer"]["alerts"] if it["kind"] != kind]

    return forge


def _middle(notes):
    return notes[len(notes) // 2]


def _drop(notes):
    for note in notes:
        note["kind"] = "dropped"


FORGERIES = {
    "durable: acknowledged batches": (_of("export"), lambda n: n[0]["quotes"].pop(999)),
    "durable: stored once, as sent": (
        _of("export"), lambda n: n[0]["quotes"].append(n[0]["quotes"][9])),
    "durable: confirmed changes are honoured": (
        lambda note: note["kind"] == "read" and "SERIAL" in note["answer"].get("positions", ()),
        lambda n: n[-1]["answer"]["positions"].update(SERIAL=1)),
    "true": (_history, _shrink_groups),
    "faithful": (_history, _shrink_groups),
    "replayable": (_of("replay"), lambda n: n[0]["digests"].pop(5)),
    "ordered": (_message, lambda n: _drop([_middle(n)])),
    "one answer: screens": (lambda note: _message(note) and note["view"] == "default",
                            lambda n: _middle(n)["message"]["groups"].pop()),
    "timely or marked": (_message, lambda n: n[-1].update(at=n[-1]["at"] + 2.5)),
    "never stale in disguise": (lambda note: note["kind"] == "latest" and note["status"] == 200,
                                lambda n: n[0].update(asked=n[0]["asked"] + 2.5)),
    "private: strangers": (_of("pried"), lambda n: n[9].update(status=200)),
    "private: dismissed users": (_of("guest"), lambda n: n[-1].update(status=200)),
    "alerted: passes through Alertmanager": (_of("paged"), lambda n: _drop(n[:1])),
    "alerted: reaches the webhook": (_of("hook"), lambda n: _drop(n[:20])),
    "alerted: raised when due": (_of("alerts"), _change_alerts(lambda alert: [])),
    "alerted: recorded once": (_of("alerts"), _change_alerts(lambda alert: [alert, alert])),
    "alerted: true": (_of("alerts"), _change_alerts(lambda alert: [alert | {"value": 0.26}])),
    "alerted: each breach ends once, and truly": (
        _of("broker's alerts"), _drop_the_brokers("ended")),
    "alerted: raised when due, on a loss": (_of("broker's alerts"), _drop_the_brokers("pnl")),
    "alerted: raised when due, on a crowd": (_of("broker's alerts"), _drop_the_brokers("crowd")),
    "durable: batches": (_of("tally"), lambda n: n[0]["answer"]["positions"].pop("N3")),
    "trades: all or none": (
        _of("traded"), lambda n: n[-1]["answer"]["positions"].update(S000=0.25)),
    "true: gains": (_of("past gains"),
                    lambda n: [it.update(gain=it["gain"] + 999) for it in n[0]["answer"]["books"]]),
    "true: residual groups": (_of("past unwinds"), lambda n: [
        group["members"].pop() for it in n[0]["answer"]["results"] for group in it["groups"][:1]]),
    "durable: marks": (_of("marked"), _drop),
    "private: a dismissed user's rules": (_of("client's alerts"), lambda n: [
        it["answer"]["alerts"].append({"kind": "crowd"}) for it in n]),
    "tapes: equal to history": (_of("tape"), lambda n: _drop(n[200:300])),
}


def unnoticed(lines):
    assert not Checks(map(json.loads, lines)).breaches, "the record must be sound"
    for promise, (concerns, forge) in FORGERIES.items():
        notes = list(map(json.loads, lines))
        forge(list(filter(concerns, notes)))
        if promise.partition(", on a")[0] not in Checks(notes).breaches:
            yield promise
