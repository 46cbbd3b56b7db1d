"""Suspends one process as its machine would be: some of its clocks miss the pause."""

import contextlib
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import LocalCluster, frozen, wait_for

SHIM = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile struct { long pid, seconds, clocks; }* missed;
__attribute__((constructor)) static void attach(void) {
  missed = mmap(0, sizeof *missed, PROT_READ, MAP_SHARED, open(CONTROLS, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int status = syscall(SYS_clock_gettime, clock, time);
  if (missed && missed->pid == getpid() && (missed->clocks >> (clock & 63) & 1)) {
    time->tv_sec -= missed->seconds;
  }
  return status;
}
"""


class Suspender:
    """For processes that start after it. `clocks` has a bit for each clock that stands still."""

    SECONDS = 8
    MONOTONIC = 1 << time.CLOCK_MONOTONIC
    ALL_BUT_WALL = ~(1 << time.CLOCK_REALTIME)
    ALL = ~0

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, clocks: int = MONOTONIC) -> None:
        self._controls, self._clocks = folder / "missed", clocks
        self._controls.write_bytes(struct.pack("3l", 0, 0, 0))
        subprocess.run(["cc", "-shared", "-fPIC", f'-DCONTROLS="{self._controls}"', "-xc", "-",
                        "-o", folder / "suspend.so"], input=SHIM, text=True, check=True)
        patch.setenv("LD_PRELOAD", str(folder / "suspend.so"))

    @contextlib.contextmanager
    def woken(self, pid: int, peers: list[dict]) -> Iterator[float]:
        """Gives the time at which it fell asleep. Its peers are frozen, so none tells the time."""
        with contextlib.ExitStack() as stack:
            with frozen([{"pid": pid}]):
                asleep_at = time.time()
                time.sleep(self.SECONDS + 0.5)
                stack.enter_context(frozen(peers))
                with self._controls.open("r+b") as controls:
                    controls.write(struct.pack("3l", pid, self.SECONDS, self._clocks))
            yield asleep_at

    def latest_on_waking(self, cluster: LocalCluster) -> dict | None:
        """What a publisher gives as its newest result, after the market stopped as it slept."""
        market = start_market(cluster)
        publisher, gateways = cluster.nodes("publisher")[0], cluster.nodes("gateway")
        market.kill()
        with self.woken(publisher["pid"], gateways):
            return cluster.latest()


def start_market(cluster: LocalCluster) -> subprocess.Popen:
    market = cluster.spawn("gen", "--profile", "small", "--history", 0)
    wait_for(lambda: (result := cluster.latest()) and not result["late"])
    return market
