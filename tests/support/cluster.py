import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

BINARY = Path(os.environ.get("COMOVE_BINARY", Path(__file__).parents[2] / "build" / "comove"))
NEXT_BINARY = BINARY.with_name("comove_next")  # See tests/next_release.
PORTS_PER_CLUSTER = 100


def comove(*arguments, check=True, timeout=300, binary=BINARY):
    done = subprocess.run(
        [binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    assert not check or done.returncode == 0, f"comove {arguments}: {done.stderr}"
    return done


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def wait_for(probe, seconds=60):
    """The first true value of probe()."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        assert time.monotonic() < deadline, f"nothing came of {probe} in {seconds} s"
        time.sleep(0.05)
    return value


def end(process, seconds=20):
    """Fails if it had to be killed. Not by SIGINT, which a background job ignores as it starts."""
    process.terminate()
    try:
        process.communicate(timeout=seconds)
    finally:
        process.kill()
        process.wait()


def try_to_reserve(first):
    """A socket on the last port of a block, which keeps other tests out of it, or None."""
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", first + PORTS_PER_CLUSTER - 1))


@contextlib.contextmanager
def frozen(nodes):
    with contextlib.ExitStack() as waking:
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
            waking.callback(os.kill, node["pid"], signal.SIGCONT)
        yield


def reserve_ports(first=None):
    """The first port of a block, and its reservation. A block that is asked for is waited for."""
    if first:
        return first, wait_for(lambda: try_to_reserve(first), seconds=600)
    for first in random.sample(range(20_000, 32_000, PORTS_PER_CLUSTER), 100):
        if reservation := try_to_reserve(first):
            return first, reservation
    raise AssertionError("no block of ports is free")


class LocalCluster:
    """`comove up` in a folder, and the clients started against it. Use it in a `with`."""

    def __init__(self, folder, *flags, port=None):
        self.folder = Path(folder)
        self.file = self.folder / "cluster.toml"
        self.port, self._reservation = reserve_ports(port)
        self._flags = flags
        self._processes = []
        self.binary = BINARY
        self.founds = False
        """Whether the next start is to found the log. `up` does that only for a new file."""

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        with self._reservation:
            self.stop()

    def start(self):
        flags = ["--data", self.folder, "--port", self.port, *self._flags]
        self.supervisor = self._launch("up", *flags)
        if self.founds:
            self.founds = False
            self.found()
        self.run("status", "--wait", 60, "--expect", "up")

    def found(self, *flags):
        """Founds the logs that cannot run as they are."""
        return self.run("gateways", "found", "--wait", 60, *flags).stdout

    def stop(self):
        """Ends every process, the newest first, even if one of them has to be killed."""
        processes, self._processes = self._processes, []
        with contextlib.ExitStack() as ending:
            for process in processes:
                ending.callback(end, process)

    def _launch(self, *arguments, **options):
        command = [self.binary, *map(str, arguments)]
        return self.adopt(subprocess.Popen(command, text=True, **options))

    def adopt(self, process):
        """Ends it with the cluster."""
        self._processes.append(process)
        return process

    def run(self, *arguments, **options):
        return comove(*arguments, "--cluster", self.file, binary=self.binary, **options)

    def spawn(self, *arguments, stdout=subprocess.PIPE):
        """A client that runs until it ends or the cluster stops."""
        return self._launch(*arguments, "--cluster", self.file, stdout=stdout)

    def nodes(self, role=None):
        nodes = json_lines(self.run("status", "--json", check=False).stdout)
        return [node for node in nodes if role in (None, node["role"])]

    def get(self, path):
        """The status and body of an HTTP request to the first publisher."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.port}{path}", timeout=30) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def latest(self, view="default"):
        """The newest result, or None while there is none to be had."""
        with contextlib.suppress(OSError):
            status, body = self.get(f"/v1/latest?view={view}")
            return json.loads(body) if status == 200 else None

    def group_label(self, symbol):
        """Such as "#2". Ids depend on which versions of a fed history were computed."""
        groups = wait_for(self.latest)["groups"]
        return next(f"#{group['id']}" for group in groups if symbol in group["members"])
