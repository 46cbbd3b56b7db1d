"""The checker's rules for rough feeds, changes of settings, skips and lost tails all bite."""

import copy
import time

import pytest

from faults import feed_acts, settings_acts
from faults.comparisons import Tape, TapeComparison
from faults.exchange import Exchange
from faults.promises import Checker
from faults.record import Record
from faults.recorder import Recorder
from faults.target import Target
from support import LocalCluster

WINDOW = 20


@pytest.fixture(scope="module")
def true_record(tmp_path_factory):
    """A view comes, goes and returns in a longer window, and the line `far` falls behind."""
    folder = tmp_path_factory.mktemp("record")
    flags = "--window", WINDOW, "--min-moves", 5, "--searchers", 1
    load, extra = Exchange(near=20, far=150), settings_acts.view("extra")
    with (
        LocalCluster(folder, *flags, "--line", "near", "--line", "far") as cluster,
        Recorder(Target(cluster.file), folder, load, crowd=2, uses_python_client=True) as recorder,
    ):
        first = recorder.target.views
        for views, window in ([extra], WINDOW), ([], WINDOW), ([extra], 2 * WINDOW + 10):
            recorder.apply(views=first + views, window=window)
            time.sleep(2)
        feed_acts.lag_by("far", 2500)(None, recorder)
        recorder.finish()
    return Record(folder)


@pytest.fixture
def record(true_record):
    return copy.deepcopy(true_record)


def breaches(record, samples=0):
    by_promise = Checker(record, samples=samples).breaches()
    return [text for some in by_promise.values() for text in some]


def answers(record, view="default"):
    found = (result for result in record.standing_answers() if result["view"] == view)
    return sorted(found, key=lambda result: result["version"])


def marked(record):
    """The last result that every screen had, which counts late quotes."""
    return next(r for r in answers(record) if r["version"] == record.versions()[-1])


def drop_quotes(record, versions, line=None):
    quotes = record.closing_quotes
    of_line = quotes.symbol.map(record.line_of) == line if line else True
    record.closing_quotes = quotes[~(quotes.version.isin(versions) & of_line)]


def announce(record, screen, first, last, reason, view="default", kind="message"):
    event = next(e for e in reversed(record.events[kind]) if e["screen"] == screen)
    skip = {"type": "skipped", "from": first, "to": last, "reason": reason}
    record.events[kind].append(event | {"message": skip, "view": view})


def hide_late_quotes(record):
    marked(record)["late_quotes"] = {}


def blame_another_line(record):
    marked(record)["late_quotes"]["near"] = marked(record)["late_quotes"].pop("far")


def miscount_late_quotes(record):
    marked(record)["late_quotes"]["far"] -= 1


def differ_from_the_file_with_no_late_quote_to_blame(record):
    quotes = record.closing_quotes_as_file
    quotes.loc[quotes.version == answers(record)[0]["version"] - 5, "price"] += 10**9


def serve_groups_while_every_source_is_silent(record):
    version = marked(record)["version"]
    drop_quotes(record, range(version - 9, version + 1))


def blame_sources_that_are_quoting(record):
    stale = {"type": "stale", "reason": "no quotes", "last_version": record.versions()[0]}
    record.events["message"].append(record.events["message"][-1] | {"message": stale})


def overlook_a_silent_source(record):
    version = marked(record)["version"]
    drop_quotes(record, range(version - 9, version + 60), "near")
    marked(record)["missing_lines"] = []


def call_a_busy_line_silent(record):
    marked(record)["silent_lines"] = ["near"]


def give_a_result_for_a_removed_view(record):
    del record.eras[1].views["extra"]


def remember_returns_from_before_the_window_grew(record):
    record.eras[-1].oldest = 0


def give_the_python_client_other_groups(record):
    record.results("subscribed")[-2]["message"]["groups"].pop()


def drop_a_version_in_the_python_client(record):
    record.events["subscribed"].remove(record.results("subscribed")[-3])


def call_a_views_absence_a_delay(record):
    absent = record.eras[2].after + 1
    announce(record, "watch/extra", absent, absent, "pipeline behind", "extra")


def call_a_delay_an_absence(record):
    before = record.versions()[0] - 1000
    announce(record, "watch", before, before, "view not in force")


def call_empty_windows_a_delay(record):
    before = record.versions()[0] - 1000
    announce(record, "watch", before, before, "pipeline behind")


def let_our_client_claim(reason, screen, kind):
    def falsify(record):
        version = record.versions()[-1]
        announce(record, screen, version, version, reason, kind=kind)

    falsify.__name__ = f"let_{screen}_claim_{reason}"
    return falsify


def lose_the_tail(record):
    """The last versions that clients had are lost, and history has what replaced them."""
    since = record.versions()[-1]
    kept = next(e for e in record.results("history") if e["message"]["version"] == since)
    record.events["tail lost"].append({"since": since, "at": since + 60})
    for event in record.events["history"]:
        event["at"] += 120
    return record.answers[kept["message"]["answer"]]


def compute_from_steps_that_the_log_lost(record):
    lose_the_tail(record)["digest"] = "0"


def lose_a_quote_from_before_the_lost_tail(record):
    lose_the_tail(record)
    del record.events["stored"][20]


@pytest.mark.parametrize(("falsify", "words"), [
    (hide_late_quotes, "late_quotes is"),
    (blame_another_line, "late_quotes is"),
    (miscount_late_quotes, "late_quotes is"),
    (differ_from_the_file_with_no_late_quote_to_blame, "nothing says so"),
    (serve_groups_while_every_source_is_silent, "every source was silent"),
    (blame_sources_that_are_quoting, "falsely blamed"),
    (overlook_a_silent_source, "does not say that near is silent"),
    (call_a_busy_line_silent, "calls near silent"),
    (give_a_result_for_a_removed_view, "was not in force"),
    (remember_returns_from_before_the_window_grew, "the reference"),
    (give_the_python_client_other_groups, "python got another answer"),
    (drop_a_version_in_the_python_client, "python got ("),
    (call_a_views_absence_a_delay, "false reason"),
    (call_a_delay_an_absence, "false reason"),
    (call_empty_windows_a_delay, "false reason"),
    *(
        (let_our_client_claim(reason, screen, kind), "false reason")
        for reason in ("slow reader", "not kept", "changed publisher")
        for screen, kind in (("watch", "message"), ("python", "subscribed"))
    ),
    (compute_from_steps_that_the_log_lost, "replays as"),
    (lose_a_quote_from_before_the_lost_tail, "is stored 0 times"),
])
def test_a_falsehood_is_named(record, falsify, words):
    falsify(record)
    found = breaches(record)
    assert [text for text in found if words in text], found


def test_a_true_record_passes(record):
    assert "far" in marked(record)["late_quotes"]
    assert not breaches(record, samples=100)


def test_a_quote_of_a_lost_tail_may_be_missing(record):
    lose_the_tail(record)
    record.events["stored"].pop()
    assert not [text for text in breaches(record) if "is stored" in text]


@pytest.mark.parametrize(("stored", "is_exact", "differs"), [
    ("1A 1B 2A 9A", True, False),
    ("1A 1B 2A", True, True),
    ("1A 1B 2A 2A 9A", True, True),
    ("2A 1A 1B 9A", True, True),
    ("1A 1B 2A 9A 9C", True, True),
    ("2A 1A 1B 9A", False, False),
    ("2A 1B 9A", False, True),
])
def test_each_line_must_be_stored_as_its_tape_has_it(stored, is_exact, differs):
    def rows(text):
        return [f"{int(word[0]) * 10**9},{word[1]},1.00,1.00".encode() for word in text.split()]

    comparison = TapeComparison({"a": Tape(rows("1A 2A 9A"), is_exact), "b": Tape(rows("1B"))})
    comparison.take(b"\n".join(rows(stored)))
    assert bool(comparison.difference()) == differs
