"""Six machines in three zones and a spare, the operator's commands, and the record."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path

from faults.firm.market import LINES, MIN_MOVES, WINDOW
from faults.rig import CLIENT, Machine, run
from faults.wan import Wan
from support import BINARY, wait_for

ZONES = ("east", "west", "north")
THRESHOLD = 0.5


class World:
    def __init__(self, folder, flags=(), tuning=None, binary=BINARY):
        self.folder, self.file, self.binary = folder, folder / "plan/cluster.toml", binary
        self._record, self._lock = (folder / "record").open("w"), threading.Lock()
        self._local, self._ups = threading.local(), {}
        run("mount", "-t", "tmpfs", "run", "/run")
        run("ip", "-batch", "-", input=(
            "link set lo up\nlink add name switch up type bridge\n"
            f"addr add {CLIENT}/24 dev switch\nlink set switch address 02:00:00:00:00:01\n"))
        shim = folder / "shim.so"
        run("cc", "-O2", "-shared", "-fPIC", "-o", shim, Path(__file__).parents[1] / "shim.c")
        built = [Machine(n + 1, folder, shim, ZONES[n % 3]) for n in range(7)]
        self.wan, self.machines, self.spare = Wan(built), built[:6], built[6]
        for at in built:
            at.binary = binary
        hosts = folder / "hosts"
        hosts.write_text("".join(f"{at.host} 2 8 zone={at.zone}\n" for at in self.machines))
        run(binary, "plan", "--hosts", hosts, "--out", self.file, "--searchers", 1,
            "--instruments", 500, "--window", WINDOW, "--min-moves", MIN_MOVES, "--threshold",
            THRESHOLD, *(word for line in LINES for word in ("--line", line)), *flags)
        for key, value in (tuning or {}).items():
            self.file.write_text(self.file.read_text().replace(f"{key} = 0", f"{key} = {value}"))
        self.tls = ssl.create_default_context(cafile=folder / "plan/credentials/authority.pem")
        self.tokens = {"shared": (folder / "plan/credentials/view.token").read_text().strip()}
        self.start(self.machines)
        self.must("gateways", "found", "--wait", 60)
        self.must("status", "--wait", 60, "--expect", "up")
        self.layout = self.nodes()
        self.publishers = [node["host"] for node in self.nodes("publisher")]

    def note(self, kind, **fields):
        with self._lock:
            print(json.dumps({"kind": kind, "at": time.time(), **fields}), file=self._record,
                  flush=True)

    def close(self):
        """No further line is begun."""
        self._lock.acquire()

    def say(self, text):
        print(f"{time.time():.1f} {text}", flush=True)
        self.note("act", text=text)

    def command(self, *words, file=None, timeout=150):
        return subprocess.run([self.binary, *map(str, words), "--cluster", file or self.file],
                              capture_output=True, text=True, timeout=timeout)

    def must(self, *words):
        """A command that the manual says will succeed."""
        done = self.command(*words)
        said = (done.stdout + done.stderr).strip()
        is_brief = done.returncode == 0
        self.say(f"{' '.join(map(str, words))}: {said[-160:] if is_brief else said[-4000:]}")
        if done.returncode:
            self.note("trouble", text=f"{words} failed: {said[-300:]}")
        return done.stdout

    def revoke(self, *words):
        """Whether the log has it. The command fails all the same while a node cannot be asked."""
        done = self.command("tokens", "revoke", *words)
        self.say(f"tokens revoke {' '.join(words)}: {(done.stdout + done.stderr).strip()}")
        return done.returncode == 0 or "the log has the end of" in done.stderr

    def ready(self):
        self.must("status", "--wait", 60, "--expect", "ready")

    def nodes(self, role=None):
        nodes = map(json.loads, self.command("status", "--json").stdout.splitlines())
        return [node for node in nodes if role in (None, node["role"])]

    def machine(self, host):
        return next(each for each in self.machines if each.host == host)

    def leader(self):
        return self.machine(wait_for(lambda: [
            node["host"] for node in self.nodes("gateway") if node["leader"] and not node["site"]
        ])[0])

    def zone(self, name):
        return [each for each in self.machines if each.zone == name]

    def mint(self, user, rights="read,create", days=1):
        """Returns the cluster file of that user."""
        self.tokens[user] = self.command("tokens", "create", user, "--user", user,
                                         "--rights", rights, "--days", days).stdout.strip()
        assert self.tokens[user]
        home = self.folder / f"user-{user}"
        shutil.copytree(self.file.parent, home, ignore=shutil.ignore_patterns("node.*", "feed.*"))
        (home / "credentials/view.token").write_text(self.tokens[user])
        return home / "cluster.toml"

    def ask(self, user, host, path, method="GET", body=None, headers=None, timeout=3):
        """The status and the body. The status is 0 if there was no answer."""
        links = self._local.__dict__
        link = links.pop((host, timeout), None) or http.client.HTTPSConnection(
            host, 7400, context=self.tls, timeout=timeout)
        try:
            link.request(method, path, body and json.dumps(body),
                         {"Authorization": f"Bearer {self.tokens[user]}", **(headers or {})})
            answer = link.getresponse()
            text = answer.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, {"reason": repr(error)}
        links[host, timeout] = link
        return answer.status, json.loads(text or "{}")

    def start(self, machines):
        for at in machines:
            self._ups[at.host] = at.launch(
                "up", "--cluster", self.file, "--host", at.host, "--data", at.disk / "data")

    def send(self, machines, number):
        for at in machines:
            up = self._ups[at.host].pid
            children = subprocess.run(["pgrep", "-P", str(up)], capture_output=True).stdout.split()
            for pid in [up, *map(int, children)]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def stop(self, machines, number=signal.SIGKILL):
        for at in machines:
            self._ups[at.host].send_signal(number)
        for at in machines:
            self._ups[at.host].wait(60)
        time.sleep(0.3)  # Its nodes follow.

    @contextlib.contextmanager
    def cut(self, machines, others=None, both_ways=True):
        """From the other machines. Clients still reach them."""
        others = others or [each for each in self.machines if each not in machines]
        hosts = "{ " + ", ".join(each.host for each in others) + " }"
        with contextlib.ExitStack() as stack:
            for at in machines:
                stack.enter_context(
                    at.dropping(f"ip saddr {hosts}", both_ways and f"ip daddr {hosts}"))
            yield

    @contextlib.contextmanager
    def lost(self, machines):
        """As in a power cut, nobody is told that a connection has ended."""
        with contextlib.ExitStack() as stack:
            for at in machines:
                stack.enter_context(at.dropping("iifname != lo", "oifname != lo"))
            self.stop(machines)
            yield
        self.start(machines)

    @contextlib.contextmanager
    def without(self, nodes):
        """Kills those nodes, and keeps `up` from starting them meanwhile."""
        pids = [node["pid"] for node in nodes]
        for up in self._ups.values():
            up.send_signal(signal.SIGSTOP)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.3)
        yield
        for up in self._ups.values():
            up.send_signal(signal.SIGCONT)

    def copy_disks(self, machines):
        self.send(machines, signal.SIGSTOP)
        for at in machines:
            shutil.rmtree(at.disk / "old", ignore_errors=True)
            shutil.copytree(at.disk / "data", at.disk / "old")
        self.send(machines, signal.SIGCONT)

    @staticmethod
    def replace_disks(machines, by_copy=False):
        for at in machines:
            shutil.rmtree(at.disk / "data")
            if by_copy:
                shutil.copytree(at.disk / "old", at.disk / "data")
