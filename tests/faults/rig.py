"""A secured cluster whose machines are network namespaces, each with a disk and a clock of its own.

It must run in fresh network, mount and process namespaces, where the clients live beside the
bridge. When the first process there ends, the kernel removes everything that was set up.
"""

import contextlib
import ctypes
import mmap
import os
import shutil
import signal
import subprocess
from pathlib import Path

from faults.target import Target
from faults.wan import Wan
from support import BINARY, comove, wait_for

SUBNET = "192.0.2"
CLIENT = f"{SUBNET}.254"
DISK_SIZE = "4g"
VIEWS = ["--threshold", 0.4, "--view", "neutral,market_neutral,threshold=0.3"]


def run(*command, **options):
    subprocess.run(list(map(str, command)), check=True, text=True, **options)


class Controls(ctypes.Structure):
    """See shim.c."""

    NAMES = ("clock_offset_s", "syncs_fail", "syncs_stall", "sync_delay_ms", "hits")
    _fields_ = [(name, ctypes.c_int64) for name in NAMES]


class Machine:
    def __init__(self, number, folder, shim, zone):
        self.zone, self.binary = zone, BINARY
        self.host, self.disk = f"{SUBNET}.{number}", folder / f"disk-{number}"
        self.space, self._log = f"comove-{number}", folder / f"machine-{number}.log"
        port = f"port{number}"
        run("ip", "netns", "add", self.space)
        run("ip", "link", "add", "name", port, "mtu", 9000, "master", "switch", "up",
            "type", "veth", "peer", "name", "eth0", "mtu", 9000, "netns", self.space)
        run("ip", "-n", self.space, "-batch", "-",
            input=f"addr add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")
        # In memory, because machines that shared a real disk would stall together.
        self.disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "disk", self.disk)
        controls = folder / f"controls-{number}"
        controls.write_bytes(bytes(Controls()))
        with controls.open("r+b") as file:
            self.controls = Controls.from_buffer(mmap.mmap(file.fileno(), 0))
        self._shim = [f"LD_PRELOAD={shim}", f"FAULT_CONTROLS={controls}"]

    def launch(self, *arguments):
        command = ["nsenter", f"--net=/run/netns/{self.space}", "env", *self._shim, self.binary]
        with self._log.open("a") as log:
            return subprocess.Popen(list(map(str, [*command, *arguments])), stdout=log, stderr=log)

    @contextlib.contextmanager
    def dropping(self, inward=None, outward=None):
        """Silently drops the packets that match these nftables expressions."""
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}\n"
            for hook, match in (("input", inward), ("postrouting", outward)) if match
        )
        nft = ["nsenter", f"--net=/run/netns/{self.space}", "nft"]
        run(*nft, "-f", "-", input=f"table ip faults {{\n{chains}}}\n")
        try:
            yield
        finally:
            run(*nft, "delete", "table", "ip", "faults")

    @contextlib.contextmanager
    def shimmed(self, control, value=1):
        self.controls.hits = 0
        setattr(self.controls, control, value)
        try:
            yield
        finally:
            setattr(self.controls, control, 0)
        assert self.controls.hits > 0, f"{control} had no effect"

    @contextlib.contextmanager
    def disk_full(self):
        usage = os.statvfs(self.disk)
        room = (usage.f_blocks - usage.f_bfree + 1) * usage.f_frsize
        run("mount", "-o", f"remount,size={room + (1 << 20)}", self.disk)
        try:
            yield
        finally:
            run("mount", "-o", f"remount,size={DISK_SIZE}", self.disk)


class Unit:
    """A process that the rig runs: one node, or `comove up` for a whole machine."""

    def __init__(self, machine, *arguments):
        self.machine, self._arguments, self.process = machine, arguments, None

    def start(self):
        self.process = self.process or self.machine.launch(*self._arguments)

    def signal(self, number):
        self.process.send_signal(number)

    def reap(self):
        process, self.process = self.process, None
        process.wait(30)


def stop(units, number=signal.SIGKILL):
    for unit in units:
        unit.signal(number)
    for unit in units:
        unit.reap()


def start(units):
    for unit in units:
        unit.start()


class Rig:
    """`units` are by node name or, if `supervised`, by host. Machines take the `zones` in turn."""

    def __init__(self, folder, machines, supervised, plan_flags, zones=()):
        self.folder = Path(folder)
        run("mount", "-t", "tmpfs", "run", "/run")
        run("ip", "-batch", "-", input=(
            "link set lo up\nlink add name switch up type bridge\n"
            f"addr add {CLIENT}/24 dev switch\nlink set switch address 02:00:00:00:00:01\n"
        ))
        shim = self.folder / "shim.so"
        run("cc", "-O2", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("shim.c"))
        built = [Machine(number + 1, self.folder, shim, zones and zones[number % len(zones)])
                 for number in range(machines)]
        self.wan = Wan(built) if zones else None
        self.machines = {machine.host: machine for machine in built}

        hosts, file = self.folder / "hosts", self.folder / "cluster.toml"
        hosts.write_text("".join(
            f"{at.host} 4 zone={at.zone}\n" if zones else f"{at.host} 4\n" for at in built
        ))
        comove("plan", "--hosts", hosts, "--out", file, "--searchers", 4, *VIEWS, *plan_flags)
        self.target = Target(file)
        self.units = self._machine_units() if supervised else self._node_units()
        start(self.units.values())
        self.found()
        self.restore()

    def _machine_units(self):
        return {
            host: Unit(at, "up", "--cluster", self.target.file, "--host", host, "--data", at.disk)
            for host, at in self.machines.items()
        }

    def _node_units(self):
        units = {}
        for node in self.nodes():
            flags = "--cluster", self.target.file, "--name", node["name"], "--data", self.data(node)
            units[node["name"]] = Unit(self.machines[node["host"]], "node", *flags)
        return units

    def nodes(self, role=None):
        nodes = self.target.json_lines("status", check=False)
        return [node for node in nodes if role in (None, node["role"])]

    def data(self, node):
        return self.machines[node["host"]].disk / node["name"]

    def gateways(self, site=None):
        """Those of a site, or else of the main log. The leader first."""
        def with_leader():
            nodes = [node for node in self.nodes("gateway") if node["site"] == site]
            nodes.sort(key=lambda node: not node["leader"])
            return nodes if nodes[0]["leader"] else None

        return wait_for(with_leader)

    def crashed(self):
        """The names of the units that have ended by themselves."""
        return [
            name for name, unit in self.units.items()
            if unit.process and unit.process.poll() is not None
        ]

    def restore(self):
        """Starts whatever does not run."""
        for name in self.crashed():
            self.units[name].reap()
        start(self.units.values())
        self.wait("up")

    def found(self) -> None:
        """Founds the logs that cannot run as they are."""
        comove("gateways", "found", "--cluster", self.target.file, "--wait", 60)

    def restore_folder(self, node: dict) -> None:
        """Restores the folder of a log's first gateway, which is stopped, from what it has left."""
        folder = self.data(node)
        old = folder.rename(folder.with_name("damaged"))
        comove("restore", "--cluster", self.target.file, "--from", old, "--data", folder.parent,
               "--host", node["host"], "--take-over", "--accept-loss")
        shutil.rmtree(old)

    def wait(self, expect):
        comove("status", "--cluster", self.target.file, "--wait", 60, "--expect", expect)
