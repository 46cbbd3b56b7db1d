"""The checker passes a true record, and catches each way of falsifying it."""

import copy
import dataclasses
import io

import pytest

from faults import evidence, report
from faults.comparisons import StreamComparison
from faults.groups_first import GroupsFirst
from faults.loads import Generated
from faults.promises import Checker
from faults.quoting import Quoting
from faults.record import Fault, Record
from faults.recorder import Recorder
from faults.skips import KEPT_RESULTS, Skips
from faults.target import Target
from reference import Rules
from support import LocalCluster, wait_for

ROAMING = "roaming/default"


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    with LocalCluster(folder, "--threshold", 0.4, "--searchers", 1) as cluster:
        with Recorder(Target(cluster.file), folder, Generated("small"), crowd=2) as recorder:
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


def resume_later_than_asked(record):
    record.screens()[ROAMING][0]["after"] = middle(record) - 100


def leave_a_crowd_screen_without_a_version(record):
    for line in crowd_lines(record):
        record.crowd.remove(line)


def deliver_late_unmarked(record):
    delivery(record)["at"] += 2.2
    delivery(record)["unread_ms"] = 100
    delivery(record)["message"]["late"] = False


def deliver_late_unmarked_to_the_crowd(record):
    crowd_lines(record)[0]["arrival_ns"] += 2_200_000_000
    crowd_lines(record)[0].update(late=False, unread_ms=100)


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
        "message": {"type": "stale", "last_version": middle(record) - 1, "reason": "no quorum"},
    })


def misstate(field, change):
    def falsify(record):
        holder = answer(record) if field in answer(record) else answer(record)["groups"][0]
        holder[field] = change(holder[field])

    falsify.__name__ = f"misstate_{field}"
    return falsify


def call_a_busy_member_quiet(record):
    group = answer(record)["groups"][0]
    group["quiet"] = group["members"][:1]


def raise_min_size_above_a_group(record):
    size = len(answer(record)["groups"][-1]["members"])
    record.eras[0].rules = dataclasses.replace(record.rules, min_size=size + 1)


def list_a_group_twice(record):
    groups = answer(record)["groups"]
    groups[1] = groups[0] | {"id": 10**6, "since": middle(record)}


def end_the_list_early(record):
    answer(record)["groups"].pop()


def rename_a_group(record):
    answer(record)["groups"][0] |= {"id": 10**6, "since": middle(record)}


def give_two_groups_one_id(record):
    first, second, *_ = answer(record)["groups"]
    second |= {"id": first["id"], "since": first["since"]}


def swap_two_ids(record):
    first, second, *_ = answer(record)["groups"]
    for key in "id", "since":
        first[key], second[key] = second[key], first[key]


def backdate_a_new_group(record):
    answer(record)["groups"][0] |= {"id": 10**6, "since": middle(record) - 1}


def change_the_seal(record, version, missing=(), sealed_ms=5):
    """The seal is as stated, and the result came after it."""
    for event in record.results("message", "latest"):
        if event["message"]["version"] == version:
            event["at"] += sealed_ms / 1000
            result = record.answers[event["message"]["answer"]]
            result["missing_lines"], result["stages_ms"]["sealed"] = list(missing), sealed_ms


def probe_row(record):
    """The last stored quote of the probe that is stamped in the middle version's window."""
    return [row for row in record.events["stored"] if row["ts"] < middle(record) * 10**9][-1]


def delay_receipts(record, seconds):
    for receipt in record.events["receipt"]:
        receipt["at"] += seconds


def count_a_quote_before_its_time(record):
    record.events["cut"][0]["version"] -= 1


def reopen_a_sealed_window(record):
    record.events["cut"][:0] = [{"line": None, "due": 1, "version": middle(record), "count": 1}]


def seal_before_the_close(record):
    change_the_seal(record, middle(record), sealed_ms=-100)


def seal_after_the_result(record):
    answer(record)["stages_ms"]["sealed"] = 60_000


def give_up_on_a_line_at_once(record):
    change_the_seal(record, middle(record) - 1)
    change_the_seal(record, middle(record), ["load"], sealed_ms=100)


def give_up_on_a_line_that_is_moving(record):
    change_the_seal(record, middle(record) - 1)
    change_the_seal(record, middle(record), ["probe"], sealed_ms=1000)
    # The true run may have stalled just then, so one quote is sent and acknowledged at that time.
    moved = middle(record) + 0.85
    quote = next(quote for quote in record.events["sent"] if quote["at"] >= moved)
    quote["at"] = moved
    for receipt in record.events["receipt"]:
        if receipt["through"] >= quote["number"]:
            receipt["at"] = moved
            break


def leave_out_the_load_unannounced(record):
    change_the_seal(record, middle(record))
    late = {"line": "load", "due": middle(record), "version": middle(record) + 1, "count": 1}
    record.events["cut"].append(late)


def leave_out_an_acknowledged_quote(record):
    probe_row(record)["version"] += 1
    delay_receipts(record, -60)


def leave_out_the_probe_unannounced(record):
    change_the_seal(record, middle(record))
    probe_row(record)["version"] += 1


def count_a_quote_that_came_after_the_result(record):
    row = probe_row(record)
    row["version"] = middle(record)
    next(quote for quote in record.events["sent"] if quote["ts"] == row["ts"])["at"] += 60


def name_a_line_that_had_passed(record):
    change_the_seal(record, middle(record), ["probe"], sealed_ms=60_000)


def name_an_unknown_line(record):
    change_the_seal(record, middle(record), ["stranger"], sealed_ms=250)


def overlook_a_silent_line(record):
    change_the_seal(record, middle(record))
    del record.events["stored"][record.events["stored"].index(probe_row(record)):]
    record.events["ending"].clear()


def excuse_a_skip_with(reason, is_decided=True):
    def falsify(record):
        skip = {"type": "skipped", "from": middle(record), "to": middle(record), "reason": reason}
        delivery(record).update(message=skip, at=middle(record) + 1)
        if not is_decided:
            skip["from"] = skip["to"] = int(record.closing_quotes.version.min())

    falsify.__name__ = f"excuse_a_skip_with_{reason}"
    return falsify


def keep_too_few_results(record):
    delivery(record)["message"] = {
        "type": "skipped", "from": middle(record) - 100, "to": middle(record), "reason": "not kept"
    }


def blame_a_removal_for_versions_that_never_had_a_result(record):
    newest = max(answer["version"] for answer in record.answers.values())
    record.eras.append(dataclasses.replace(record.eras[0], after=newest + 5, views={}))
    skip = {"type": "skipped", "from": newest + 3, "to": newest + 5, "reason": "not kept"}
    record.events["message"].append(delivery(record) | {"message": skip, "at": newest + 6})


def list_other_events_on_one_publisher(record):
    record.events["summary"][-1]["body"] = {}


def early(record, kind):
    """The message of that type which a screen that takes groups first had of the middle version."""
    return next(
        event for event in record.events["early"]
        if (event["message"]["type"], event["message"].get("version")) == (kind, middle(record))
    )


def show_other_groups_first(record):
    early(record, "result")["message"]["groups"][0]["members"].pop()


def tell_another_digest_later(record):
    early(record, "graph")["message"]["digest"] = "0"


def never_tell_a_graph(record):
    record.events["early"].remove(early(record, "graph"))


def give_up_a_graph(screen):
    def falsify(record):
        event = next(
            event for event in record.events["early"]
            if event["screen"] == screen and event["message"]["type"] == "graph"
            and event["message"]["version"] == middle(record)
        )
        event["message"] = {"type": "graph", "version": middle(record), "not_kept": True}

    falsify.__name__ = f"give_up_a_graph_in_{screen}"
    return falsify


def leave_out_early_groups(record):
    record.events["early"].remove(early(record, "result"))


def deliver_early_groups_late_unmarked(record):
    early(record, "result")["at"] += 3
    early(record, "result")["message"]["late"] = False


def dispute_a_group(record):
    answer(record)["disputed"] = [1]


def leave_a_member_out_where_no_graph_came(record):
    result = copy.deepcopy(answer(record)) | {"graph_missing": True}
    del result["edges"], result["digest"], result["groups"][0]["members"][0]
    record.events["graphless"].append({"view": result["view"], "result": result})


def claim_help_while_unaided(record):
    answer(record).update(unaided=True, searchers=1)


def blame_the_graph(kind, last_version):
    def falsify(record):
        stale = {"type": "stale", "reason": "no graph", "last_version": last_version}
        record.events[kind].append(delivery(record) | {"kind": kind, "message": stale})

    return falsify


def deny_groups_that_were_shown(record):
    record.events["early look-up"][-1] |= {"status": 404, "message": {"type": "error"}}


def poll_other_groups(record):
    record.results("early latest")[-1]["message"]["groups_part"] = "other"


def go_on_serving_old_groups(record):
    poll = record.results("early latest")[0]
    record.events["early latest"].append(poll | {"asked": poll["at"] + 5, "at": poll["at"] + 5})


def summary(record, subject):
    return next(e["body"] for e in record.events["summary"] if e["subject"] == subject)


def announce_a_break_up_of_an_intact_group(record):
    result = answer(record)
    group = result["groups"][0]
    summary(record, "events")["events"].append({
        "kind": "broke_up", "version": result["version"], "listed_at": result["version"],
        "id": group["id"], "size_before": len(group["members"]), "size": 0,
    })


def invent_a_follower(record):
    member = summary(record, "detail")["members"][0]
    summary(record, "followers")["groups"][0]["against"].append(member)


def drop_the_closest_related_name(record):
    del summary(record, "related")["with"][0]


def bend_a_path(record):
    summary(record, "detail")["paths_bp"][0][-2] += 0.1


def doubt_a_sound_group(mark, value):
    return lambda record: answer(record)["groups"][0].update({mark: value})


# Each falsification, with words of the breach that it must cause.
DETAILS = [
    (show_other_groups_first, "history lacks what"),
    (tell_another_digest_later, "another graph"),
    (never_tell_a_graph, "never told of the graph"),
    (give_up_a_graph("roaming groups/default"), "false reason"),
    (give_up_a_graph("groups/default"), "false reason"),
    (leave_out_early_groups, "did not await"),
    (deliver_early_groups_late_unmarked, "not marked late"),
    (dispute_a_group, "disputes"),
    (leave_a_member_out_where_no_graph_came, "could be extended"),
    (claim_help_while_unaided, "cannot have helped"),
    (blame_the_graph("early", last_version=0), "falsely blamed the graph"),
    (blame_the_graph("message", last_version=2**40), "falsely blamed the graph"),
    (deny_groups_that_were_shown, "for the groups of"),
    (poll_other_groups, "for the groups of"),
    (go_on_serving_old_groups, "still served"),
    (excuse_a_skip_with("no graph"), "false reason"),
    (leave_a_member_out, "could be extended"),
    (add_a_stranger_to_a_group, "not a clique"),
    (list_a_group_twice, "shares a member"),
    (raise_min_size_above_a_group, "too small"),
    (end_the_list_early, "a clique is left"),
    (misstate("mean_correlation", lambda value: value + 0.02), "mean is"),
    (misstate("return_bp", lambda value: value + 0.2), "return is"),
    (misstate("warming_up", lambda value: not value), "the result says"),
    (misstate("instruments", lambda value: value + 1), "the result says"),
    (call_a_busy_member_quiet, "quiet members are"),
    (doubt_a_sound_group("warming_up", True), "warming up is False"),
    (doubt_a_sound_group("rests_on", 1), "it rests on []"),
    (announce_a_break_up_of_an_intact_group, "its edges are intact"),
    (invent_a_follower, "is not against group"),
    (drop_the_closest_related_name, "the strongest with are"),
    (bend_a_path, "not that of the prices"),
    (misstate("since", lambda value: value - 1), "and was since"),
    (rename_a_group, "is much the same"),
    (give_two_groups_one_id, "share an id"),
    (swap_two_ids, "none of its members"),
    (backdate_a_new_group, "did not appear"),
    (count_a_quote_before_its_time, "counts for"),
    (reopen_a_sealed_window, "open"),
    (seal_before_the_close, "was sealed at"),
    (seal_after_the_result, "was sealed at"),
    (give_up_on_a_line_at_once, "was sealed at"),
    (give_up_on_a_line_that_is_moving, "was making progress"),
    (leave_out_the_load_unannounced, "lacks quotes of load"),
    (leave_out_an_acknowledged_quote, "a seal that left it out"),
    (leave_out_the_probe_unannounced, "and does not name probe"),
    (count_a_quote_that_came_after_the_result, "before it was sent"),
    (name_a_line_that_had_passed, "had passed it or ended"),
    (name_an_unknown_line, "had never opened"),
    (overlook_a_silent_line, "had not passed it"),
    (excuse_a_skip_with("no quotes", is_decided=False), "false reason"),
    *(
        (excuse_a_skip_with(reason), "false reason") for reason in
        ("no quotes", "pipeline behind", "slow reader", "not kept", "changed publisher", "whim")
    ),
    (keep_too_few_results, "false reason"),
    (blame_a_removal_for_versions_that_never_had_a_result, "false reason"),
    (list_other_events_on_one_publisher, "differs from the first"),
]

FALSIFICATIONS = {
    "durable": [
        lose_a_probe_quote, store_a_probe_quote_twice, invent_a_probe_quote,
        forget_quotes_until_they_are_resent, lose_the_end_of_the_load,
    ],
    "replayable": [replay_another_digest],
    "true": [add_a_stranger_to_a_group],
    "ordered": [
        drop_a_version_unannounced, repeat_a_version, announce_a_skip_of_a_delivered_version,
        resume_later_than_asked, leave_a_crowd_screen_without_a_version,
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


@pytest.mark.parametrize(("falsify", "words"), DETAILS)
def test_a_false_detail_is_named(record, falsify, words):
    falsify(record)
    breaches = Checker(record, samples=0).breaches()
    assert [text for some in breaches.values() for text in some if words in text], breaches


@pytest.mark.parametrize(("screen", "untold"), [("roaming groups", 0), ("groups", 1)])
def test_only_a_publisher_gives_up_several_old_graphs_at_once(record, screen, untold):
    screen += "/default"
    give_up_a_graph(screen)(record)
    record.events["early"] = [
        event for event in record.events["early"]
        if (event["screen"], event["message"]["type"], event["message"].get("version"))
        != (screen, "graph", middle(record) - 1)
    ]
    for later in range(1, KEPT_RESULTS + 1):
        stages = {"decided": -1000 * later}
        result = answer(record) | {"version": middle(record) + later, "stages_ms": stages}
        record.events["graphless"].append({"result": result})
    assert not list(Skips(record, Quoting(record), 0.05).breaches(record.events["early"]))
    assert len(list(GroupsFirst(record, 0.05).graphs_follow_their_groups())) == untold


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
    crowd_lines(record)[0]["arrival_ns"] += 2_200_000_000
    hide_from_the_crowd_that_the_publisher_was_behind(record, since_s=0.01)
    assert not breaches_of_timeliness_in_an_outage(record)


def test_the_graph_after_a_fault_is_recomputed(record):
    miscount_the_edges(record)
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
        table(order, ",1"), StreamComparison(table("ABCD", ""), "load"), Rules(),
        lambda _, **fields: notes.append(fields),
    )
    assert notes[-1]["count"] == len(order)
    assert (notes[-1]["difference"] is None) == (order == "ABC")


def test_an_export_shows_where_the_windows_were_cut():
    rows = [(5, "A", 1), (6, "NA", 1), (7, "probe.1", 1), (8, "A", 2), (2 * 10**9, "A", "")]
    text = "".join(f"{ts},{symbol},1.5,1.6,{version}\n" for ts, symbol, version in rows)
    notes = []
    evidence.read_export(
        io.BytesIO(f"ts,symbol,bid,ask,version\n{text}".encode()),
        StreamComparison(io.BytesIO(b"\n"), "load"), Rules(),
        lambda kind, **fields: notes.append((kind, *fields.values())),
    )
    cuts = [note[1:] for note in notes if note[0] == "cut"]
    assert cuts == [("load", 1, 1, 2), (None, 1, 1, 1), ("load", 1, 2, 1), ("load", 3, 0, 1)]
