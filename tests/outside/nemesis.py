"""Runs a cluster's nodes on this machine, and breaks them within what the log survives."""

import json
import random
import shutil
import signal
import subprocess
import time


class Nemesis:
    def __init__(self, binary, cluster, seed):
        self.binary, self.cluster, self.rng = binary, cluster, random.Random(seed)
        self.folder, self.processes, self.crashed = cluster.path.parent, {}, []
        self.logs = {site: self.names("gateway", site) for site in [None, *cluster.sites()]}

    def names(self, role, site=None):
        count = len(self.cluster.addresses(role, site))
        return [f"{site + '-' if site else ''}{role}-{i + 1}" for i in range(count)]

    def start_all(self):
        for role in ("correlator", "relay", "searcher", "judge", "publisher"):
            self.start(*self.names(role))
        self.start(*(name for gateways in self.logs.values() for name in gateways))
        time.sleep(1)
        if ended := [name for name, each in self.processes.items() if each.poll() is not None]:
            raise OSError(f"{ended} did not start, perhaps for a port in use: see {self.folder}")
        self.ask("gateways", "found", "--wait=30")
        self.await_gateways(time.time() + 30)

    def ask(self, *arguments):
        return subprocess.run([self.binary, *arguments, "--cluster", self.cluster.path],
                              capture_output=True, text=True, check=False).stdout

    def status(self):
        nodes = map(json.loads, self.ask("status", "--json").splitlines())
        return {node["name"]: node for node in nodes}

    def await_gateways(self, deadline):
        while time.time() < deadline:
            status = self.status()
            if all(status[name]["state"] == "ready" for name in status if "gateway" in name):
                return
            time.sleep(0.2)
        raise TimeoutError(self.ask("status"))

    def start(self, *names):
        for name in names:
            with open(self.folder / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.binary, "node", "--cluster", self.cluster.path, "--name", name, "--data",
                     self.folder / name], stdout=log, stderr=log)

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        self.crashed += [name for name in names
                         if self.processes.pop(name).wait() != -signal.SIGKILL]

    def stop_all(self):
        """Returns the nodes that had ended by themselves."""
        self.kill(*self.processes)
        return self.crashed

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.folder / name)

    def near_close(self, low_ms=-2, high_ms=15):
        time.sleep(1 - (time.time() + 0.1) % 1 + 0.1 + self.rng.uniform(low_ms, high_ms) / 1000)

    def rage(self, until):
        acts = []
        while time.time() < until:
            site = self.rng.choice([None, *self.logs])
            status = self.status()
            gateways = self.rng.sample(self.logs[site], len(self.logs[site]))
            gateways.sort(key=lambda name: not status[name].get("leader"))
            if not acts:
                acts = [self.restart_all, self.pause_all, self.restart_others, self.pause_leader,
                        self.wipe_minority, self.lose_a_seal, self.old_disks, self.tear_tails]
                self.rng.shuffle(acts)
            act = acts.pop()
            if len(gateways) == 1 and act in (self.wipe_minority, self.lose_a_seal, self.old_disks,
                                              self.tear_tails):
                continue
            with open(self.folder / "faults.log", "a") as log:
                print(f"{time.time():.3f}", act.__name__, *gateways, file=log)
            act(gateways, gateways[: len(gateways) // 2])
            self.await_gateways(time.time() + 30)
            time.sleep(self.rng.uniform(0.3, 2))

    # Each act is given one log's gateways, the leader first, and a minority that includes it.

    def restart_all(self, gateways, _minority):
        self.near_close()
        self.kill(*gateways)
        self.start(*gateways)

    def pause_all(self, gateways, _minority):
        self.near_close()
        self.signal(signal.SIGSTOP, *gateways)
        time.sleep(self.rng.uniform(0.5, 3))
        self.signal(signal.SIGCONT, *reversed(gateways))

    def pause_leader(self, gateways, _minority):
        self.near_close(-30, 8)
        self.signal(signal.SIGSTOP, gateways[0])
        time.sleep(self.rng.choice([0.05, 0.3, 1, 2]))
        self.signal(signal.SIGCONT, gateways[0])

    def restart_others(self, _gateways, _minority):
        names = [name for role in ("judge", "publisher", "correlator") for name in self.names(role)
                 if self.rng.random() < 0.6]
        self.near_close()
        self.kill(*names)
        self.start(*names)

    def wipe_minority(self, _gateways, minority):
        self.near_close()
        self.kill(*minority)
        self.wipe(*minority)
        self.start(*minority)

    def lose_a_seal(self, gateways, minority):
        """The followers die just before a seal, which then is lost with the leader's disk."""
        self.near_close(-8, 4)
        self.kill(*gateways[len(minority):])
        time.sleep(0.1)
        self.kill(*minority)
        self.wipe(*minority)
        self.start(*gateways)

    def old_disks(self, gateways, minority):
        """A bare majority goes on for a while. Then all die, and most of it comes back old."""
        behind = gateways[-len(minority):]
        self.signal(signal.SIGSTOP, *minority)
        for name in minority:
            shutil.copytree(self.folder / name, self.folder / f"{name}.old")
        self.signal(signal.SIGCONT, *minority)
        self.kill(*behind)
        time.sleep(1)
        self.near_close()
        self.kill(*gateways[: -len(minority)])
        self.wipe(*minority)
        for name in minority:
            (self.folder / f"{name}.old").rename(self.folder / name)
        self.start(*minority, *behind)
        time.sleep(1)
        self.start(*gateways[len(minority):-len(minority)])

    def tear_tails(self, gateways, minority):
        """Zeroes in the middle of an open segment look like its end."""
        self.near_close()
        self.kill(*gateways)
        for name in minority:
            tail = max((self.folder / name).glob("segment-*-open"))
            end = len(tail.read_bytes().rstrip(b"\0"))
            with open(tail, "r+b") as file:
                file.seek(max(end - self.rng.randrange(100_000), 0) // 4096 * 4096)
                file.write(bytes(4096))
        self.start(*gateways)
