"""One real machine in the drill: it runs its share of the cluster, and can break it."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from faults.acts import HOLD_S
from faults.target import Target
from support import wait_for

# Cuts touch only the cluster's own ports, which `comove plan` puts here.
PORTS = "7400-7499"
TABLE = "ip comove_drill"


def set_quote_retention(file, limit):
    text = re.sub(r"(?m)^(retention_quote_bytes) = .*", rf"\1 = {limit}", file.read_text())
    draft = file.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(file)


class Machine:
    def __init__(self, file, host, data):
        self.file, self.host, self._data = Path(file), host, Path(data)
        self._up = None

    def _command(self, *arguments):
        return Target(self.file).command(*arguments)

    def has_gateway(self):
        return any(host == self.host for host, _ in Target(self.file).gateways)

    def leads(self):
        nodes = Target(self.file).json_lines("status", check=False)
        return any(node["leader"] and node["host"] == self.host for node in nodes)

    def start(self):
        command = self._command("up", "--host", self.host, "--data", self._data)
        self._up = subprocess.Popen(command)

    def stop(self, number=signal.SIGKILL):
        """If `up` is killed, so are its nodes."""
        if self._up:
            self._up.send_signal(number)
            self._up.wait()
            self._up = None

    def _signal(self, number, roles=""):
        """`roles` is a regular expression for the start of the nodes' names."""
        for children in Path(f"/proc/{self._up.pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                if re.search(f"--name\0({roles})", Path(f"/proc/{pid}/cmdline").read_text()):
                    os.kill(int(pid), number)

    def kill(self, hold_s=HOLD_S):
        self.stop()
        time.sleep(hold_s)
        self.start()

    def crash(self, roles):
        """`up` starts them again."""
        self._signal(signal.SIGKILL, roles)

    def pause(self, roles="", hold_s=HOLD_S):
        self._signal(signal.SIGSTOP, roles)
        time.sleep(hold_s)
        self._signal(signal.SIGCONT, roles)

    def cut(self, hooks=("input", "output"), only="", hold_s=HOLD_S):
        """Drops the cluster's packets, or those that also match the nftables expression `only`."""
        away = {"input": "iif != lo", "output": "oif != lo"}
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0;\n"
            + "".join(f"{away[hook]} tcp {end} {PORTS} {only} drop\n" for end in ("sport", "dport"))
            + "}\n"
            for hook in hooks
        )
        rules = f"table {TABLE} {{\n{chains}}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        try:
            time.sleep(hold_s)
        finally:
            subprocess.run(["nft", f"delete table {TABLE}"], check=True)

    def _gateway_folder(self):
        return next(path for path in self._data.glob("gateway-*") if path.is_dir())

    def copy_disk(self):
        self.stop(signal.SIGTERM)
        shutil.copytree(self._gateway_folder(), self._data / "copy")
        self.start()

    def return_damaged(self, damage):
        """`damage` is one of those in acts.py."""
        self.stop()
        time.sleep(0.3)  # The nodes die a moment after `up`.
        damage(self._gateway_folder(), self._data / "copy")
        self.start()

    def join(self, *change):
        """Gives a `comove gateways` command, and starts the gateway that it puts here."""
        with subprocess.Popen(self._command("gateways", *change)) as command:
            wait_for(self.has_gateway)
            self.start()
        assert command.returncode == 0, f"comove gateways {change} failed"

    def follow(self, *change):
        """Stands in for copying the new cluster file from the machine that gives the command."""
        with contextlib.suppress(subprocess.CalledProcessError):
            subprocess.run(self._command("gateways", *change, "--wait", 0.1), check=True)
        self.start()
