"""The checker's rules bite on the lines of sites too, and excuse only a site that is not heard."""

import math
import time

import pytest

from faults import feed_acts
from faults.exchange import Exchange
from faults.promises import Checker
from faults.record import Record
from faults.recorder import Recorder
from faults.sealing import Quote, Sealing
from faults.target import Target
from support import LocalCluster


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    """The probe is at one site, and the only line of another falls behind."""
    folder = tmp_path_factory.mktemp("record")
    flags = "--window", 20, "--min-moves", 5, "--searchers", 1, "--line", "near", "--line", "far"
    load = Exchange(near=20, far=150)
    with (
        LocalCluster(folder, *flags, "--site", "near=probe", "--site", "far") as cluster,
        Recorder(Target(cluster.file), folder, load, crowd=2, uses_python_client=True) as recorder,
    ):
        time.sleep(2)
        feed_acts.lag_by("far", 2500)(None, recorder)
        recorder.finish()
    return folder


@pytest.fixture
def record(recorded):
    return Record(recorded)


def breaches(record):
    by_promise = Checker(record, samples=0).breaches()
    return "\n".join(text for some in by_promise.values() for text in some)


def hide(field, nothing):
    def sabotage(record):
        for result in record.answers.values():
            result[field] = nothing

    return sabotage


def lose_a_versions_prices(record):
    quotes = record.closing_quotes
    lost = (quotes.version == record.versions()[0]) & (quotes.symbol.map(record.line_of) == "near")
    record.closing_quotes = quotes[~lost]


def lose_an_acknowledged_quote(record):
    record.events["stored"].pop(0)


def blame_the_probe(record):
    """In a version before whose seal the site had promptly confirmed that the probe passed it."""
    sealing = Sealing(record, tolerance_s=0.05)
    [run] = sealing._runs.values()
    version = min(each for each, seal in sealing._seals.items()
                  if each in record.versions()[1:] and sealing._had_passed(run, each, seal))
    for result in record.answers.values():
        if result["version"] == version:
            result["missing_lines"] = [*result["missing_lines"], "probe"]
    return version


def test_the_true_record_passes(record):
    assert not breaches(record)
    assert {line for line, _, counted, _ in record.late_quotes() if counted < math.inf} == {"far"}


@pytest.mark.parametrize(("sabotage", "breach"), [
    (hide("late_quotes", {}), "late_quotes is {}"),
    (hide("missing_lines", []), "lacks quotes of far, and does not name it"),
    (lose_a_versions_prices, " default: "),
    (lose_an_acknowledged_quote, "is stored 0 times"),
    (blame_the_probe, "names probe, which had passed it"),
])
def test_a_false_record_fails(record, sabotage, breach):
    sabotage(record)
    assert breach in breaches(record)


@pytest.mark.parametrize(("line", "after_s", "is_excused"), [
    ("probe", 0, True), ("far", 0, False), ("probe", 10, False),
])
def test_a_line_is_excused_only_while_its_own_site_is_cut_off(record, line, after_s, is_excused):
    since = blame_the_probe(record) + after_s - 1
    record.events["site cut off"].append({"lines": [line], "since": since, "at": since + 5})
    assert ("names probe" not in breaches(record)) == is_excused


@pytest.mark.parametrize(("has_site", "answer_s", "is_excused"), [
    (True, 0.5, True), (True, 0.1, False), (False, 0.5, False), (True, math.inf, False),
])
def test_a_site_stands_still_only_if_its_line_got_no_answer(record, has_site, answer_s, is_excused):
    version = blame_the_probe(record)
    if not has_site:
        del record.run["site_lines"]["probe"]
    sealing = Sealing(record, tolerance_s=0.002)
    seal = sealing._seals[version]
    seal.at = seal.known_at = version + 1
    for run in sealing._runs.values():
        run.quotes = [Quote(int(sent * 1e9), version + 1, sent, sent + wait)
                      for sent, wait in ((version + 0.1, 0.01), (version + 0.7, answer_s))]
    assert (f"{version} names probe" not in "\n".join(sealing.breaches())) == is_excused
