"""Certificates and sessions have dates, so a secured cluster depends on more clocks."""

import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest

from operations.test_procedures import await_gateways
from support import wait_for
from support.bugs import known_bug, promised
from support.planned import PlannedCluster
from support.users import ask

DAY = 86_400
FIRST, SECOND, THIRD = PlannedCluster.HOSTS
SHIM = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int status = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += SHIFT;
  return status;
}
time_t time(time_t* copy) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy) *copy = now.tv_sec;
  return now.tv_sec;
}
"""


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[PlannedCluster]:
    with PlannedCluster(tmp_path, "--searchers", 1, "--instruments", 100) as cluster:
        await_gateways(cluster)
        yield cluster


@contextmanager
def shifted_clock(folder: Path, seconds: int) -> Iterator[None]:
    """For the processes that start within it."""
    shim = folder / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DSHIFT={seconds}", "-xc", "-", "-o", shim],
                   input=SHIM, text=True, check=True)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(shim)):
        yield


# A publisher goes by its own clock until it has heard both gateways'.
@known_bug("sign-in between two clocks", always=False)
def test_one_wrong_clock_and_one_lost_gateway_stop_no_sign_in(cluster: PlannedCluster) -> None:
    cluster.stop_machine(FIRST)
    with shifted_clock(cluster.folder, 9 * DAY):
        cluster.start_machine(FIRST)
    await_gateways(cluster)
    pid = wait_for(lambda: cluster.nodes("publisher")[0].get("pid"))
    cluster.stop_machine(THIRD)
    os.kill(pid, signal.SIGKILL)
    wait_for(lambda: cluster.nodes("publisher")[0].get("pid") not in (None, 0, pid))
    token = cluster.credential("view.token")
    wait_for(lambda: ask(cluster, "GET", "/v1/views", token).status == 200)
    with promised():
        wait_for(lambda: ask(cluster, "POST", "/v1/session", token).status == 204, seconds=5)


@known_bug("expired certificate called down")
def test_status_names_an_expired_certificate(cluster: PlannedCluster) -> None:
    port = cluster.nodes("gateway")[0]["port"]

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((FIRST, port)) == 0

    cluster.stop()
    with shifted_clock(cluster.folder, 900 * DAY):
        cluster.start_machine(FIRST)
        wait_for(is_listening)
        done = cluster.run("status", check=False)
    assert "gateway-1" in done.stdout
    with promised():
        assert "expired" in (done.stdout + done.stderr).replace(str(cluster.folder), "")
