"""The checks of list views, named tokens and splits pass a true record, and catch false ones."""

import copy
import time

import pytest

from faults import report, splits
from faults.desk import CHANGING_LIST, KINDS
from faults.guests import REVOKING_S
from faults.list_promises import ListChecker
from faults.loads import Generated
from faults.promises import Checker
from faults.record import STEADY_LIST, Record
from faults.recorder import Recorder
from faults.target import Target
from support import wait_for
from support.planned import PlannedCluster


def has_noted(folder, kind, times):
    return (folder / "events.jsonl").read_text().count(f'{{"kind": "{kind}"') >= times


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    with (
        PlannedCluster(folder, "--window", 30, "--min-moves", 8, "--searchers", 1) as cluster,
        Recorder(Target(cluster.file), folder, Generated("small", 1, "--history", 70), crowd=2,
                 has_desk=True) as recorder,
    ):
        wait_for(lambda: has_noted(folder / "desk", "defined", 2 + len(KINDS)), 300)
        wait_for(lambda: has_noted(folder / "desk", "create", 2), 300)
        wait_for(lambda: has_noted(folder, "split announced", 4), 300)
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


def answer_before_the_first_version(desk):
    for event in desk.events["defined"]:
        if event["view"] == STEADY_LIST:
            event["definition"]["first_version"] = first_answer(desk)["version"] + 2


def repeat_a_version(desk):
    desk.events["message"].append(deliveries(desk)[0] | {"at": time.time()})


def call_a_skip_an_absence(desk):
    event = deliveries(desk)[-1]
    version = event["message"]["version"]
    event["message"] = {"type": "skipped", "from": version, "to": version,
                        "reason": "view not in force"}


def deliver_late_unmarked(desk):
    event = deliveries(desk)[-1]
    event.update(at=event["at"] + 3, unread_ms=100)
    event["message"] |= {"late": False, "age_ms": 10}


def serve_an_old_result(desk):
    event = desk.results("latest")[0]
    desk.events["latest"].append(event | {"asked": event["at"] + 5, "at": event["at"] + 5})


def forget_history(desk):
    desk.events["history"].clear()


def tell_a_stranger(desk):
    desk.events["pried"].append({"at": 0, "path": "latest", "status": 200})


def admit_a_revoked_token(desk):
    revocation = next(event for event in desk.events["revoke"] if event["is_confirmed"])
    later = revocation["at"] + REVOKING_S + 0.01
    desk.events["knocked"].append(revocation | {"asked": later, "at": later, "status": 200})


def admit_it_after_a_restore(desk):
    admit_a_revoked_token(desk)
    desk.events["restored"].append({"asked": 0, "at": time.time()})


def refuse_a_new_token(desk):
    desk.events["knocked"][0]["status"] = 401


def refuse_a_reinstated_token(desk):
    desk.events["restored"].append({"asked": 0, "at": 1})
    desk.events["refused"].append({"asked": 1.01 + REVOKING_S, "at": 4, "status": 401})


def refuse_the_owner_a_result(desk):
    desk.events["latest"][0] |= {"status": 401, "message": {"type": "error"}}


def lose_a_split(record):
    record.events["split stored"].clear()


def store_a_split_twice(record):
    record.events["split stored"] *= 2


def invent_a_split(record):
    record.events["split stored"].append({"split": ["A", 1, 2, 1]})


def store_a_refused_split(record):
    for event in record.events["split announced"]:
        event |= {"is_confirmed": False, "said": "it comes too late"}


def test_a_true_record_passes(record):
    assert not broken(record) and not list(splits.breaches(record))


@pytest.mark.parametrize(("sabotage", "promise"), [
    (lose_a_confirmed_change, "durable"),
    (replay_otherwise, "replayable"),
    (leave_a_member_out, "true"),
    (name_another_definition, "true"),
    (answer_before_the_first_version, "true"),
    (repeat_a_version, "ordered"),
    (call_a_skip_an_absence, "ordered"),
    (deliver_late_unmarked, "timely or marked"),
    (serve_an_old_result, "never stale in disguise"),
    (forget_history, "one answer"),
    (tell_a_stranger, "private"),
    (admit_a_revoked_token, "private"),
    (admit_it_after_a_restore, "private"),
    (refuse_a_new_token, "private"),
    (refuse_a_reinstated_token, "private"),
    (refuse_the_owner_a_result, "never stale in disguise"),
])
def test_a_false_record_fails(record, sabotage, promise):
    record.desk_events |= {"restored": [], "refused": []}
    sabotage(record.of_desk())
    assert promise in broken(record)


@pytest.mark.parametrize(
    "sabotage", [lose_a_split, store_a_split_twice, invent_a_split, store_a_refused_split]
)
def test_the_log_must_have_just_the_splits_that_it_took(record, sabotage):
    sabotage(record)
    assert list(splits.breaches(record))


def test_results_must_go_by_the_splits_of_the_log(record):
    lose_a_split(record)
    assert "true" in broken(record)


def test_a_version_that_a_list_view_lacks_counts_as_skipped(record):
    lost = record.versions()[2]
    record.desk_events["message"] = [
        event for event in record.desk_events["message"] if event["message"].get("version") != lost
    ]
    [row] = report.judge(record, [], samples=0)["faults"]
    assert row["skipped"] >= 1 and not row["within_limits"]
