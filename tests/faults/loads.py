"""The markets that `comove gen` puts a cluster under. exchange.py has a further kind of load.

A load is started and stopped by the recorder, and afterwards says what the log must hold.
"""

import contextlib
import json
import signal
import subprocess
import time

from faults.comparisons import SplitComparison, StreamComparison, Tape, TapeComparison
from faults.exchange import Exchange
from support import BINARY, comove

LOAD_LINE = "load"


class Generated:
    """One line that keeps to the clock."""

    lag_ms = 0  # The most that any of its lines is meant to be behind the clock.
    has_disorder = False

    def __init__(self, profile="busy", seed=1, *flags):
        self._market = ["--profile", profile, "--seed", seed, *flags]
        self._naming = ["--line", LOAD_LINE]
        self.lines = [LOAD_LINE]

    def start(self, recorder):
        self.live_from = int(time.time())
        self._market += ["--start", self.live_from]
        self.process = recorder.launch("gen", *self._market, *self._naming, "--json")

    def has_given_up(self):
        return self.process.poll() is not None

    def stop(self):
        """Returns how many quotes were `sent` and `acked`, or None if a producer gave up."""
        self.process.send_signal(signal.SIGINT)
        lines = list(map(json.loads, self.process.communicate(timeout=180)[0].splitlines()))
        totals = {key: sum(line[key] for line in lines) for key in ("sent", "acked")}
        return totals if lines else None

    def _again(self, until):
        return ["gen", *self._market, "--seconds", until - self.live_from + 2, "--out", "-"]

    @contextlib.contextmanager
    def comparison(self, until):
        command = list(map(str, [BINARY, *self._again(until)]))
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "bufsize": 16 << 20}
        with subprocess.Popen(command, **pipes) as generator:
            try:
                yield StreamComparison(generator.stdout, LOAD_LINE)
            finally:
                generator.kill()


class RoughlyGenerated(Generated):
    """Lines that relay an exchange through the C++ client, with disorder, churn and junk."""

    JITTER_MS, DISORDER_MS = 30, 20
    has_disorder = True

    def __init__(self, lags_ms):
        super().__init__("small")
        self._market += [
            "--lag", ",".join(map(str, lags_ms)), "--jitter", self.JITTER_MS,
            "--disorder", self.DISORDER_MS, "--churn", 0.5, "--junk", 1000,
        ]
        self._naming, self.lines = [], [f"part-{n + 1}" for n in range(len(lags_ms))]
        self.lag_ms = max(lags_ms) + self.JITTER_MS + self.DISORDER_MS

    @contextlib.contextmanager
    def comparison(self, until):
        tapes = {}
        for number, line in enumerate(self.lines, 1):
            table = comove(*self._again(until), "--part", f"{number}/{len(self.lines)}").stdout
            tapes[line] = Tape(table.encode().splitlines()[1:], is_exact=False)
        yield TapeComparison(tapes)


class Mixed(Generated):
    """A large line that lags, churns and has junk, beside small ones through each other client."""

    TAPES_MS = {"tape.near": 20, "tape.piped": 60, "tape.far": 900}
    LAG_MS, JITTER_MS = 150, 30

    def __init__(self, profile, seed, instruments, exchange=None):
        super().__init__(profile, seed)
        self._market += [
            "--instruments", instruments, "--history", 40, "--lag", self.LAG_MS,
            "--jitter", self.JITTER_MS, "--churn", 2, "--junk", 1000,
        ]
        self.exchange = exchange or Exchange(["tape.piped"], **self.TAPES_MS)
        self.lines, self.lag_ms = [LOAD_LINE, *self.exchange.lines], self.exchange.lag_ms

    def start(self, recorder):
        super().start(recorder)
        self.exchange.start(recorder)

    def has_given_up(self):
        return super().has_given_up() or self.exchange.has_given_up()

    def stop(self):
        parts = super().stop(), self.exchange.stop()
        return {key: sum(part[key] for part in parts) for key in parts[0]} if all(parts) else None

    @contextlib.contextmanager
    def comparison(self, until):
        with super().comparison(until) as stream, self.exchange.comparison(until) as tapes:
            yield SplitComparison(stream, tapes, "TAPE.")
