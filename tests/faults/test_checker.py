"""The checker passes a true record, and catches each way of falsifying it."""

import copy
import io

import pytest

from faults import evidence, report
from faults.promises import Checker
from faults.record import Fault, Record
from faults.recorder import Recorder
from faults.target import Target
from reference import Rules
from support import LocalCluster, wait_for

ROAMING = "roaming/default"


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    with LocalCluster(folder, "--threshold", 0.4, "--searchers", 1) as cluster:
        with Recorder(Target(cluster.file), folder, profile="small", crowd=2) as recorder:
            first = wait_for(cluster.latest)["version"]
            wait_for(lambda: (cluster.latest() or {}).get("version", 0) >= first + 6)
            recorder.finish()
    return Record(folder)


@pytest.fixture
def record(true_record):
    return copy.deepcopy(true_record)


def middle(record):
    return record.versions()[2]


def delivery(record, screen=ROAMING):
    """The event that brought the middle version to a screen."""
    return next(
        event for event in record.results("message")
        if event["screen"] == screen and event["message"]["version"] == middle(record)
    )


def answer(record):
    return record.answers[delivery(record)["message"]["answer"]]


def crowd_lines(record):
    return [
        line for line in record.crowd
        if line["screen"] == 1 and line.get("version") == middle(record)
    ]


def lose_a_probe_quote(record):
    del record.events["stored"][20]


def store_a_probe_quote_twice(record):
    record.events["stored"].append(record.events["stored"][20])


def invent_a_probe_quote(record):
    record.events["stored"].append(record.events["stored"][20] | {"bid": 1})


def forget_quotes_until_they_are_resent(record):
    receipt = record.events["receipt"][20]
    receipt["owed"] = receipt["through"] + 1


def lose_the_end_of_the_load(record):
    record.events["load stored"][0]["count"] = record.run["load"]["acked"] - 1


def replay_another_digest(record):
    next(e for e in record.events["replayed"] if e["version"] == middle(record))["digest"] = "0"


def add_a_stranger_to_a_group(record):
    answer(record)["groups"][0]["members"].append(record.events["sent"][0]["symbol"])


def leave_a_member_out(record):
    answer(record)["groups"][0]["members"].pop()


def miscount_the_edges(record):
    answer(record)["edges"] += 1


def drop_a_version_unannounced(record):
    record.events["message"].remove(delivery(record))


def repeat_a_version(record):
    record.events["message"].append(delivery(record))


def announce_a_skip_of_a_delivered_version(record):
    skip = {"type": "skipped", "from": middle(record), "to": middle(record), "reason": "not kept"}
    record.events["message"].append(delivery(record) | {"message": skip})


def leave_a_crowd_screen_without_a_version(record):
    for line in crowd_lines(record):
        record.crowd.remove(line)


def deliver_late_unmarked(record):
    delivery(record)["at"] += 2.2


def deliver_late_unmarked_to_the_crowd(record):
    crowd_lines(record)[0]["arrival_ns"] += 2_200_000_000


def deliver_before_the_close(record):
    delivery(record)["at"] = middle(record) - 0.5


def go_on_serving_an_old_result(record):
    poll = record.results("latest")[0]
    marked = poll["message"] | {"late": True, "age_ms": 5000}
    record.events["latest"].append(
        poll | {"asked": poll["at"] + 5, "at": poll["at"] + 5, "message": marked}
    )


def send_heartbeats_in_place_of_a_warning(record):
    last = record.screens()[ROAMING][-1]
    record.events["message"].append(
        last | {"at": last["at"] + 3, "message": {"type": "heartbeat"}, "held": False}
    )


def give_one_screen_other_groups(record):
    record.answers["other"] = answer(record) | {"groups": answer(record)["groups"][:-1]}
    delivery(record)["message"]["answer"] = "other"


def give_one_crowd_screen_other_groups(record):
    crowd_lines(record)[0]["groups_hash"] = "0"


def forget_a_result(record):
    kept = next(e for e in record.results("history") if e["message"]["version"] == middle(record))
    record.events["history"].remove(kept)


def deny_a_result(record):
    record.events["look-up"][0] |= {"status": 404, "message": {"type": "error"}}


def answer_a_late_poll_as_if_on_time(record):
    poll = record.results("latest")[0]
    poll["asked"] = poll["message"]["version"] + 2.06
    poll["message"] |= {"late": False, "age_ms": 2000}


def greet_a_late_screen_as_if_on_time(record):
    delivery(record)["dialed"] = middle(record) + 2.06
    delivery(record)["message"] |= {"late": False, "age_ms": 2000}


def mark_all_but_the_crowd_late(record):
    for event in record.results("message", "latest"):
        event["message"] |= {"late": True, "age_ms": 600_000}


def tell_the_crowd_an_age_from_before_the_decision(record):
    answer(record)["stages_ms"]["decided"] = 2060
    mark_all_but_the_crowd_late(record)
    crowd_lines(record)[0] |= {"late": False, "age_ms": 2000}


def hide_from_the_crowd_that_the_publisher_was_behind(record, since_s=-1):
    line = crowd_lines(record)[0]
    mark_all_but_the_crowd_late(record)
    asked = middle(record) + line["age_ms"] / 1000 + 0.06
    record.events["latest"].append(record.events["latest"][0] | {
        "publisher": line["publisher"], "view": "default", "since": middle(record) + since_s,
        "asked": asked, "at": asked, "status": 503,
        "message": {"type": "stale", "last_version": middle(record) - 1},
    })


FALSIFICATIONS = {
    "durable": [
        lose_a_probe_quote, store_a_probe_quote_twice, invent_a_probe_quote,
        forget_quotes_until_they_are_resent, lose_the_end_of_the_load,
    ],
    "replayable": [replay_another_digest],
    "true": [add_a_stranger_to_a_group],
    "ordered": [
        drop_a_version_unannounced, repeat_a_version, announce_a_skip_of_a_delivered_version,
        leave_a_crowd_screen_without_a_version,
    ],
    "timely or marked": [
        deliver_late_unmarked, deliver_late_unmarked_to_the_crowd, deliver_before_the_close,
    ],
    "never stale in disguise": [go_on_serving_an_old_result, send_heartbeats_in_place_of_a_warning],
    "one answer": [
        give_one_screen_other_groups, give_one_crowd_screen_other_groups, forget_a_result,
        deny_a_result,
    ],
}


def test_a_true_record_passes(record):
    assert not any(Checker(record, samples=100).breaches().values())


@pytest.mark.parametrize(
    ("promise", "falsify"),
    [(promise, falsify) for promise, ways in FALSIFICATIONS.items() for falsify in ways],
)
def test_a_broken_promise_is_caught(record, promise, falsify):
    falsify(record)
    assert Checker(record, samples=0).breaches()[promise]


def breaches_of_timeliness_in_an_outage(record):
    outage = Fault("any", 0, record.run["to"] + 60, single=False, holds_messages=True)
    return Checker(record, [outage], samples=0).breaches()["timely or marked"]


@pytest.mark.parametrize("falsify", [
    answer_a_late_poll_as_if_on_time, greet_a_late_screen_as_if_on_time,
    tell_the_crowd_an_age_from_before_the_decision,
    hide_from_the_crowd_that_the_publisher_was_behind,
])
def test_no_outage_excuses_a_false_age(record, falsify):
    falsify(record)
    assert breaches_of_timeliness_in_an_outage(record)


def test_neither_slow_reading_nor_a_restart_makes_an_age_false(record):
    deliver_late_unmarked_to_the_crowd(record)
    hide_from_the_crowd_that_the_publisher_was_behind(record, since_s=0.01)
    assert not breaches_of_timeliness_in_an_outage(record)


@pytest.mark.parametrize("falsify", [leave_a_member_out, miscount_the_edges])
def test_the_graph_after_a_fault_is_recomputed(record, falsify):
    falsify(record)
    fault = Fault("any", middle(record) - 0.5, middle(record))
    assert Checker(record, [fault], samples=0).breaches()["true"]


def test_a_slow_or_skipped_version_misses_the_limits(record):
    def row():
        fault = Fault("any", middle(record) - 0.5, middle(record))
        return report.judge(record, [fault], samples=0)["faults"][0]

    for line in crowd_lines(record):
        line["arrival_ns"] = (middle(record) * 1000 + 1001) * 10**6
    assert row()["worst_ms"] >= 1001 and not row()["within_limits"]
    leave_a_crowd_screen_without_a_version(record)
    assert row()["skipped"] == 1


@pytest.mark.parametrize("order", ["ABC", "AC", "ABBC", "ACB"])
def test_an_export_is_compared_with_what_was_sent(order):
    def table(symbols, version):
        return io.BytesIO(
            b"ts,symbol,bid,ask,version\n"
            + "".join(f"5,{symbol},1.5,1.6{version}\n" for symbol in symbols).encode()
        )

    notes = []
    evidence.read_export(
        table(order, ",1"), table("ABCD", ""), Rules(), lambda _, **fields: notes.append(fields)
    )
    assert notes[0]["count"] == len(order)
    assert (notes[0]["difference"] is None) == (order == "ABC")
