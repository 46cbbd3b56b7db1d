"""The checker of list views passes a true record, and catches a breach of each promise."""

import copy
import time

import pytest

from faults import report
from faults.desk import CHANGE_INTERVAL_S, CHANGING_LIST, KINDS
from faults.list_promises import ListChecker
from faults.loads import Generated
from faults.promises import Checker
from faults.record import STEADY_LIST, Record
from faults.recorder import Recorder
from faults.target import Target
from support import LocalCluster


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    with (
        LocalCluster(folder, "--window", 30, "--min-moves", 8, "--searchers", 1) as cluster,
        Recorder(Target(cluster.file), folder, Generated("small", 1, "--history", 70), crowd=2,
                 has_desk=True) as recorder,
    ):
        time.sleep(CHANGE_INTERVAL_S * (len(KINDS) - 1))  # The length of the record.
        recorder.finish()
    return Record(folder)


@pytest.fixture
def record(true_record):
    return copy.deepcopy(true_record)


def broken(record):
    return {name: found for name, found in ListChecker(Checker(record)).breaches().items() if found}


def deliveries(desk):
    return [event for event in desk.results("message") if event["view"] == STEADY_LIST]


def first_answer(desk):
    return desk.answers[min(deliveries(desk), key=lambda event: event["at"])["message"]["answer"]]


def lose_a_confirmed_change(desk):
    read = next(event for event in desk.events["read back"] if event["view"] == CHANGING_LIST)
    read["definition"] = None


def replay_otherwise(desk):
    for event in desk.events["replayed"]:
        event["digest"] = "0"


def leave_a_member_out(desk):
    for answer in desk.answers.values():
        for group in answer["groups"][:1]:
            group["members"].pop()


def name_another_definition(desk):
    first_answer(desk)["definition"] += 1


def repeat_a_version(desk):
    desk.events["message"].append(deliveries(desk)[0] | {"at": time.time()})


def call_a_skip_an_absence(desk):
    event = deliveries(desk)[-1]
    version = event["message"]["version"]
    event["message"] = {"type": "skipped", "from": version, "to": version,
                        "reason": "view not in force"}


def deliver_late_unmarked(desk):
    event = deliveries(desk)[-1]
    event["at"] += 3
    event["message"] |= {"late": False, "age_ms": 10}


def serve_an_old_result(desk):
    event = desk.results("latest")[0]
    desk.events["latest"].append(event | {"asked": event["at"] + 5, "at": event["at"] + 5})


def forget_history(desk):
    desk.events["history"].clear()


def tell_a_stranger(desk):
    desk.events["pried"].append({"at": 0, "path": "latest", "status": 200})


def test_a_true_record_passes(record):
    assert not broken(record)


@pytest.mark.parametrize(("sabotage", "promise"), [
    (lose_a_confirmed_change, "durable"),
    (replay_otherwise, "replayable"),
    (leave_a_member_out, "true"),
    (name_another_definition, "true"),
    (repeat_a_version, "ordered"),
    (call_a_skip_an_absence, "ordered"),
    (deliver_late_unmarked, "timely or marked"),
    (serve_an_old_result, "never stale in disguise"),
    (forget_history, "one answer"),
    (tell_a_stranger, "private"),
])
def test_a_false_record_fails(record, sabotage, promise):
    record.desk_events.setdefault("pried", [])  # This cluster has no credentials, so no strangers.
    sabotage(record.of_desk())
    assert promise in broken(record)


def test_a_version_that_a_list_view_lacks_counts_as_skipped(record):
    lost = record.versions()[2]
    record.desk_events["message"] = [
        event for event in record.desk_events["message"] if event["message"].get("version") != lost
    ]
    [row] = report.judge(record, [], samples=0)["faults"]
    assert row["skipped"] >= 1 and not row["within_limits"]
