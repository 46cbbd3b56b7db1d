"""Certificates and sessions have dates, so a secured cluster depends on more clocks."""

import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest

from operations.test_procedures import await_gateways
from support import wait_for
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


def restart_publisher(cluster: PlannedCluster) -> None:
    pid = wait_for(lambda: cluster.nodes("publisher")[0].get("pid"))
    os.kill(pid, signal.SIGKILL)
    wait_for(lambda: cluster.nodes("publisher")[0].get("pid") not in (None, 0, pid))
    token = cluster.credential("view.token")
    wait_for(lambda: ask(cluster, "GET", "/v1/views", token).status == 200)


def test_one_wrong_clock_and_one_lost_gateway_stop_no_sign_in(cluster: PlannedCluster) -> None:
    cluster.stop_machine(FIRST)
    with shifted_clock(cluster.folder, 9 * DAY):
        cluster.start_machine(FIRST)
    await_gateways(cluster)
    cluster.stop_machine(THIRD)
    restart_publisher(cluster)
    token = cluster.credential("view.token")
    wait_for(lambda: ask(cluster, "POST", "/v1/session", token).status == 204)


def test_status_names_an_expired_certificate(cluster: PlannedCluster) -> None:
    cluster.stop()
    with shifted_clock(cluster.folder, 900 * DAY):
        cluster.start_machine(FIRST)
        wait_for(lambda: "certificate expired" in (node["state"] for node in cluster.nodes()))


def test_a_machine_joins_though_its_clock_is_before_the_certificate(
        cluster: PlannedCluster) -> None:
    assert cluster.nodes("publisher")[0]["host"] == SECOND
    cluster.stop_machine(SECOND)
    with shifted_clock(cluster.folder, -2 * 3600):
        cluster.start_machine(SECOND)
    token = cluster.credential("view.token")
    wait_for(lambda: cluster.nodes("publisher")[0].get("pid"))
    wait_for(lambda: ask(cluster, "POST", "/v1/session", token).status == 204)
