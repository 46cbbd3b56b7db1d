"""Runs Spin on the model of the rejoin gate, and on mutants that it must find wrong."""

import re
import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).with_name("gate.pml")
LOST_ENTRY, FORGOTTEN_TERM = "history[best]", "newest_term"


def violation(folder, words):
    """The assertion that fails, or None once every state has been searched."""
    def run(*command):
        return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True,
                              timeout=900).stdout

    run("spin", *(f"-D{word}" for word in words.split()), "-a", MODEL)
    run("cc", "-O1", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
    output = run("./pan", "-m100000")
    if found := re.search(r"assertion violated (.*)", output):
        return found[1]
    assert "errors: 0" in output and not re.search("too small|not completed", output), output
    return None


@pytest.mark.parametrize("words", [
    "SEATS=5 CHANGES=3",
    "SEATS=5 CHANGES=1 ELECTIONS=1",
    "SEATS=3 CHANGES=4 ELECTIONS=1",
    "SEATS=3 CHANGES=4 ELECTIONS=1 MAJORITY_OF_VOTERS",
])
def test_no_committed_entry_is_lost(tmp_path, words):
    assert violation(tmp_path, words) is None


@pytest.mark.parametrize(("words", "harm"), [
    ("MAJORITY_OF_VOTERS", LOST_ENTRY),
    ("EXCUSED_ARE_COUNTED", LOST_ENTRY),
    ("VOTE_RETURNS_AT_ONCE", LOST_ENTRY),
    ("EXCUSE_IS_NOT_COMMITTED CHANGES=1 ELECTIONS=1", LOST_ENTRY),
    ("TERM_IS_NOT_ADOPTED CHANGES=1 ELECTIONS=1", FORGOTTEN_TERM),
])
def test_each_rule_is_needed(tmp_path, words, harm):
    assert harm in violation(tmp_path, words)


def test_the_model_reaches_a_gate_that_opens_without_two_of_five(tmp_path):
    assert "set" in violation(tmp_path, "NOBODY_IS_EVER_SKIPPED")
