"""How a test shows a bug that is still open."""

import contextlib
import subprocess

import pytest


class Breach(AssertionError):
    """A promise was broken, as opposed to a test that could not set itself up."""


def known_bug(name, always=True):
    """Marks a test that fails by `promised`. If it `always` does, a fix must remove the mark."""
    return pytest.mark.xfail(reason=f"known bug {name}", strict=always, raises=Breach)


@contextlib.contextmanager
def exact_timing():
    """Holds steps that load can spoil. If they fail, the test has shown nothing and is skipped."""
    try:
        yield
    except (AssertionError, subprocess.TimeoutExpired) as failure:
        pytest.skip(f"the steps did not lead to the bug: {failure}")


@contextlib.contextmanager
def promised():
    """Holds the assertions that state the promise."""
    try:
        yield
    except AssertionError as failure:
        raise Breach(*failure.args) from failure
