"""How long a live line waits for its last acknowledgements after a signal."""

import contextlib
import subprocess
import time
from subprocess import PIPE

import pytest

from support import BINARY, LocalCluster, json_lines, wait_for
from support.cluster import frozen


@contextlib.contextmanager
def live_line(cluster):
    command = [BINARY, "gen", "--profile", "small", "--instruments", "20", "--history", "0",
               "--json", "--cluster", cluster.file]
    with subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True) as generator:
        try:
            wait_for(lambda: cluster.run("export", "quotes").stdout.count("\n") > 1)
            yield generator
        finally:
            generator.kill()


def stop(generator):
    """Returns once it has waited for as long as a healthy cluster takes at most."""
    generator.terminate()
    assert any("another signal gives up" in line for line in generator.stderr)


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, "--searchers", 0) as running:
        yield running


def test_a_stopped_line_waits_for_gateways_that_are_held_up(cluster):
    with live_line(cluster) as generator:
        with frozen(cluster.nodes("gateway")):
            began = time.monotonic()
            stop(generator)
        (totals,) = json_lines(generator.stdout.read())
        if generator.wait() == 0:
            assert totals["acked"] == totals["sent"] > 0
        else:
            assert time.monotonic() - began >= 15  # A loaded machine may hold them up for longer.


@pytest.mark.parametrize("signals_again", [False, True])
def test_a_stopped_line_gives_up_with_its_totals(cluster, signals_again):
    with live_line(cluster) as generator, frozen(cluster.nodes("gateway")):
        stop(generator)
        if signals_again:
            generator.terminate()
        assert generator.wait(9 if signals_again else 60) == 1
        assert json_lines(generator.stdout.read())
