"""Changes of gateways, with restarts under old and new cluster files at each of their steps."""

import contextlib
import copy
import shutil
import subprocess
import time

from faults.acts import paused
from faults.rig import Unit, start, stop
from faults.target import Target
from support import wait_for

PARTED_S = 2


class Replacement:
    """A follower of five moves to a spare machine and back, which leaves the rig as it was."""

    def __init__(self, rig, recorder):
        self.rig, self.recorder = rig, recorder
        *self.staying, self.leaver = rig.gateways()
        hosts = {node["host"] for node in [*self.staying, self.leaver]}
        self.spare = next(machine for host, machine in rig.machines.items() if host not in hosts)
        self.old = rig.target.file
        self.new = shutil.copy(self.old, self.old.with_name("new.toml"))
        self.newcomer = self.unit(self.spare, self.leaver, self.new)

    def unit(self, machine, node, file):
        flags = "--cluster", file, "--name", node["name"], "--data", machine.disk / node["name"]
        return Unit(machine, "node", *flags)

    def begin(self, host):
        words = Target(self.new).command("gateways", "replace", self.leaver["name"], host)
        command = subprocess.Popen([*words, "--wait", "200"], stdout=subprocess.PIPE, text=True)
        while "now lists" not in command.stdout.readline():
            assert command.poll() is None
        return command

    def gateways(self, file):
        nodes = Target(file).json_lines("status", check=False)
        return {node["host"]: node for node in nodes if node["role"] == "gateway"}

    def is_ready(self, node):
        return self.gateways(self.old)[node["host"]]["ready"]

    def is_seated(self):
        words = Target(self.new).command("gateways", "list")
        return f"{self.spare.host}:" in subprocess.check_output(words, text=True)

    def restart(self, node, file):
        unit = self.rig.units[node["name"]]
        stop([unit])
        self.rig.units[node["name"]] = self.unit(unit.machine, node, file)
        self.rig.units[node["name"]].start()
        wait_for(lambda: self.is_ready(node))

    def shake(self):
        """Restarts the four that stay, so that one with the new file leads, and parts them."""
        keeper, *renewed = self.staying
        self.restart(keeper, self.old)
        for node in renewed:
            self.restart(node, self.new)
        if self.gateways(self.old)[keeper["host"]]["leader"]:
            self.restart(keeper, self.old)
        time.sleep(0.5)
        leads = {host for host, node in self.gateways(self.old).items() if node["leader"]}
        first, second, third = sorted(renewed, key=lambda node: node["host"] not in leads)
        self.part([first["host"], second["host"], self.spare.host],
                  [third["host"], keeper["host"], self.leaver["host"]])
        self.staying = [*renewed, keeper]

    def part(self, one, other):
        """Each side gets a line of its own, whose acknowledged quotes the checker looks for."""
        hosts = f"{{ {', '.join(other)} }}"
        with contextlib.ExitStack() as stack:
            for host in one:
                stack.enter_context(self.rig.machines[host].dropping(
                    inward=f"ip saddr {hosts}", outward=f"ip daddr {hosts}"
                ))
            lines = [self.open_line("new-side", one), self.open_line("old-side", other)]
            time.sleep(PARTED_S)
            for line in lines:
                self.recorder.kill_line(line)
        wait_for(lambda: all(map(self.is_ready, self.staying)))
        everyone = [*one, *other]
        for line in lines:
            successor = self.open_line(line.name, everyone)
            time.sleep(0.2)
            self.recorder.end_line(successor)

    def open_line(self, name, hosts):
        target = copy.copy(self.rig.target)
        target.gateways = [(host, self.leaver["port"]) for host in hosts]
        return self.recorder.open_line(name, target)

    def undo(self):
        leaver = self.rig.units[self.leaver["name"]]
        stop([leaver] if leaver.process else [])
        leaver.start()
        assert self.begin(self.leaver["host"]).wait() == 0
        stop([self.newcomer])
        shutil.rmtree(self.spare.disk / self.leaver["name"])
        for node in self.staying:
            self.restart(node, self.old)


def replace_amid_restarts(old_runs):
    def act(rig, recorder):
        change = Replacement(rig, recorder)
        if not old_runs:
            stop([rig.units[change.leaver["name"]]])
        command = change.begin(change.spare.host)
        change.shake()  # The file is written.
        with contextlib.ExitStack() as full_disk:
            with paused([command]):
                start([change.newcomer])
                change.shake()  # The newcomer runs, and the command has yet to see it.
                full_disk.enter_context(change.spare.disk_full())
            wait_for(change.is_seated)
            change.shake()  # The newcomer has its seat, and cannot copy the log.
        assert command.wait() == 0
        change.shake()  # The newcomer votes.
        change.undo()

    return act
