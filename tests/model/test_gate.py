"""Runs Spin on the models of the rejoin gate, and on mutants that it must find wrong."""

import re
import subprocess
from pathlib import Path

import pytest

LOST_ENTRY, FORGOTTEN_TERM = "history[best]", "newest_term"
STOPPED_LOG, UNSAFE_RESTART, SHUT_GATE = "commits", "could_restart", "stands_in"


def violation(folder, model, words):
    """The assertion that fails, or None once every state has been searched."""
    def run(*command):
        return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True,
                              timeout=900).stdout

    run("spin", *(f"-D{word}" for word in words.split()), "-a", Path(__file__).with_name(model))
    run("cc", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
    output = run("./pan", "-m1000000")
    if found := re.search(r"assertion violated (.*)", output):
        return found[1]
    assert "errors: 0" in output and not re.search("too small|not completed", output), output
    return None


@pytest.mark.parametrize("words", [
    "APPENDS=2",
    "APPENDS=0 ELECTIONS=1",
    "PLEDGERS=2",
    "APPENDS=2 REPLACED=1",
    "APPENDS=2 REPLACED=3",
    "LEAVING COPYING",
])
def test_no_committed_entry_is_lost(tmp_path, words):
    assert violation(tmp_path, "gate.pml", words) is None


@pytest.mark.parametrize(("words", "harm"), [
    ("BOUND_FOLLOW_ANYBODY", LOST_ENTRY),
    ("BOUND_COUNT_ANYBODY", LOST_ENTRY),
    ("BOUND_VOTE_FOR_ANYBODY APPENDS=0 ELECTIONS=1", FORGOTTEN_TERM),
    ("RELEASES_ITSELF", LOST_ENTRY),
    ("POSITION_IS_NOT_COVERED", LOST_ENTRY),
    ("TERM_IS_NOT_COVERED APPENDS=0 ELECTIONS=1", FORGOTTEN_TERM),
    ("ONE_HOLDER_IS_ENOUGH", LOST_ENTRY),
    ("PLEDGE_IS_NOT_INHERITED", LOST_ENTRY),
    ("LEAVER_IS_COUNTED APPENDS=2 REPLACED=3", LOST_ENTRY),
    ("TERM_IS_NOT_ADOPTED APPENDS=0 ELECTIONS=1", FORGOTTEN_TERM),
    ("ANYBODY_MAY_BE_SILENT", LOST_ENTRY),
    ("ONE_SPEAKS_FOR_THE_SILENT", LOST_ENTRY),
    ("LATE_ACK_IS_COUNTED", LOST_ENTRY),
    ("TERM_NEED_NOT_BE_LEFT", LOST_ENTRY),
    ("LEAVING_IS_NOT_PASSED_ON LEAVING", LOST_ENTRY),
    ("ANY_LOG_IS_COPIED COPYING", LOST_ENTRY),
])
def test_each_rule_is_needed(tmp_path, words, harm):
    assert harm in violation(tmp_path, "gate.pml", words)


def test_the_model_reaches_a_gate_that_opens_without_two_of_five(tmp_path):
    assert "set" in violation(tmp_path, "gate.pml", "NOBODY_IS_EVER_SKIPPED")


def test_the_log_goes_on(tmp_path):
    assert violation(tmp_path, "progress.pml", "FAULTS=4") is None


@pytest.mark.parametrize(("words", "harm"), [
    ("EACH_DECIDES_ALONE", STOPPED_LOG),
    ("BOTH_MUST_RELEASE", STOPPED_LOG),
    ("FULL_DISK_IS_SOUND", UNSAFE_RESTART),
    ("ONLY_AMONG_FIVE_VOTERS", UNSAFE_RESTART),
    ("NOBODY_SPEAKS_FOR_THE_SILENT", SHUT_GATE),
    ("NOBODY_LEAVES_A_TERM", SHUT_GATE),
])
def test_each_rule_of_progress_is_needed(tmp_path, words, harm):
    assert harm in violation(tmp_path, "progress.pml", words)


def test_the_model_reaches_the_wait_that_the_manual_names(tmp_path):
    assert STOPPED_LOG in violation(tmp_path, "progress.pml", "NOBODY_EVER_WAITS")
