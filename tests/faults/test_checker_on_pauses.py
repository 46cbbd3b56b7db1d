"""The checker's rules for a source that pauses behind a running producer."""

import copy

import pytest

from faults import feed_acts
from faults.exchange import Exchange
from faults.overdue import Overdue
from faults.promises import Checker
from faults.record import Record
from faults.recorder import Recorder
from faults.sealing import Sealing
from faults.target import Target
from support import LocalCluster


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    """The line `far` is overdue, then silent, and then quotes again."""
    folder = tmp_path_factory.mktemp("record")
    flags = "--window", 20, "--min-moves", 5, "--searchers", 1, "--line", "near", "--line", "far"
    load = Exchange(near=20, far=150)
    with (
        LocalCluster(folder, *flags) as cluster,
        Recorder(Target(cluster.file), folder, load, crowd=2, uses_python_client=True) as recorder,
    ):
        feed_acts.silence("far")(None, recorder)
        recorder.finish()
    return Record(folder)


@pytest.fixture
def record(true_record):
    return copy.deepcopy(true_record)


def overdue(record):
    """The last result that has `far` as overdue."""
    found = (each for each in record.standing_answers() if "far" in each.get("overdue_lines", ()))
    return max(found, key=lambda result: result["version"])


def hide_the_pause(record):
    result = overdue(record)
    result["overdue_lines"], result["stages_ms"]["sealed"] = [], 200


def call_a_flowing_line_overdue(record):
    result = overdue(record)
    result["overdue_lines"], result["stages_ms"]["sealed"] = ["far", "near"], 200


def call_an_unknown_line_overdue(record):
    overdue(record)["overdue_lines"].append("stranger")


def call_a_silent_line_overdue(record):
    overdue(record)["silent_lines"] = ["far"]


def give_up_on_a_stall_at_once(record):
    quotes = record.closing_quotes
    versions = quotes.version[quotes.symbol.map(record.line_of) == "far"]
    last = versions[versions < overdue(record)["version"]].max()
    result = overdue(record)
    result["stages_ms"]["sealed"] = 1000 * (last + 2 - result["version"])


def hide_the_pause_from_the_python_client(record):
    for event in record.results("subscribed"):
        event["message"].pop("overdue_lines", None)


def hide_the_pause_from_its_early_groups(record):
    for event in record.results("early"):
        if event["screen"] == "python groups":
            event["message"].pop("overdue_lines", None)


@pytest.mark.parametrize(("falsify", "words"), [
    (hide_the_pause, "does not say that far is overdue"),
    (call_a_flowing_line_overdue, "calls near overdue"),
    (call_an_unknown_line_overdue, "calls stranger overdue"),
    (call_a_silent_line_overdue, "calls far overdue"),
    (give_up_on_a_stall_at_once, "calls far overdue"),
    (hide_the_pause_from_the_python_client, "python got another answer"),
    (hide_the_pause_from_its_early_groups, "history lacks what python groups was shown"),
])
def test_a_falsehood_is_named(record, falsify, words):
    record.closing_quotes = record.closing_quotes_as_file  # As if the machine had delayed none.
    falsify(record)
    found = [text for some in Checker(record, samples=0).breaches().values() for text in some]
    assert [text for text in found if words in text], found


def test_a_true_pause_passes(record):
    assert overdue(record)
    assert not list(Overdue(record).breaches())


@pytest.mark.parametrize(("line", "is_named"), [("far", True), ("near", False)])
def test_a_window_may_lack_the_quotes_of_an_overdue_line_only(record, line, is_named):
    version = overdue(record)["version"]
    for result in [*record.answers.values(), *(e["message"] for e in record.results("early"))]:
        result["missing_lines"] = []
    record.events["cut"].append({"line": line, "due": version, "version": version + 1, "count": 1})
    breach = f"{version} lacks quotes of {line}, and does not name it"
    assert (breach not in Sealing(record, tolerance_s=0.05).breaches()) == is_named
