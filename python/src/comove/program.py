"""Runs the comove program, which reads every file and DataFrame for this package."""

import os
import re
import subprocess
from collections.abc import Iterable

from comove.error import Error

Program = str | os.PathLike[str]


def run_program(
    binary: Program, words: list[str | os.PathLike[str]], flags: dict[str, object],
    given: bytes | None = None,
) -> "subprocess.CompletedProcess[bytes]":
    try:
        # Its log is read here, so a level that was meant for a terminal must not thin it.
        return subprocess.run([binary, *words, *_arguments(flags)], capture_output=True,
                              input=given, env=os.environ | {"SPDLOG_LEVEL": "info"})
    except FileNotFoundError:
        raise Error(f"tables are read by the comove program, and {os.fspath(binary)!r} was "
                    "not found: install it, or give its path as `binary`") from None


def _arguments(flags: dict[str, object]) -> list[str]:
    return [
        f"--{key.rstrip('_').replace('_', '-')}={value}"
        for key, given in flags.items()
        for value in (given if isinstance(given, Iterable) and not isinstance(given, str)
                      else [given])
        if value is not None
    ]


def as_keywords(lines: list[str]) -> str:
    text = "\n".join(lines)
    if flag := re.search(r"--([a-z][a-z-]+)", text):
        text += f"\nIn Python, {flag[0]} is the keyword {flag[1].replace('-', '_')}=."
    return text
