"""Runs comove's commands against one cluster."""

import contextlib
import json
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

BINARY = Path(__file__).parents[2] / "build" / "comove"


@dataclass(frozen=True)
class Comove:
    binary: Path
    cluster: Path

    def command(self, *arguments: object) -> list[str]:
        return [str(word) for word in (self.binary, *arguments, "--cluster", self.cluster)]

    def run(self, *arguments: object) -> str:
        command = self.command(*arguments)
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def json(self, *arguments: object) -> list[Json]:
        return [json.loads(line) for line in self.run(*arguments, "--json").splitlines()]


@contextlib.contextmanager
def running(command: list[str]) -> Iterator["subprocess.Popen[str]"]:
    """A process that is interrupted, and waited for, at the end of the block."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)
