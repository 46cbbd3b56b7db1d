"""One machine's share of a planned cluster, under `comove up`."""

import contextlib
import os
import signal
import socket
import subprocess
import tomllib
from pathlib import Path


class Share:
    def __init__(self, binary: Path, cluster: Path, host: str, data: Path) -> None:
        self.host = host
        self.log = data / "up.log"
        self._nodes = tomllib.loads(cluster.read_text())["nodes"]
        self.hosts: list[str] = sorted({name for nodes in self._nodes for name in nodes["hosts"]})
        self.addresses = [socket.gethostbyname(name) for name in self.hosts]
        ports = [nodes[key] for nodes in self._nodes for key in nodes if key.endswith("port")]
        self.ports = f"{min(ports)}-{max(ports)}"
        self._command = [binary, "up", "--cluster", cluster, "--host", host, "--data", data]
        data.mkdir(parents=True)
        self._up = self._launch()
        if host == self.hosts[0]:
            found = str(binary), "gateways", "found", "--cluster", str(cluster), "--wait", "600"
            subprocess.run(found, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        """Starts it again, once it has been killed."""
        self._up.wait()
        self._up = self._launch()

    def stop(self) -> None:
        self._up.terminate()
        self._up.wait()

    def processes(self) -> list[int]:
        """The supervisor, and then its nodes."""
        children = Path(f"/proc/{self._up.pid}/task/{self._up.pid}/children").read_text()
        return [self._up.pid, *map(int, children.split())]

    @staticmethod
    def signal(processes: list[int], number: signal.Signals) -> None:
        for process in processes:
            with contextlib.suppress(ProcessLookupError):  # Nodes die with their supervisor.
                os.kill(process, number)

    def leads(self) -> bool:
        """Reads the log, since asking would put a load on every node."""
        with self.log.open() as log:
            log.seek(self._log_start)
            changes = [line for line in log if "leading in term" in line]
        return bool(changes) and "no longer" not in changes[-1]

    def own_ports(self, role: str) -> set[int]:
        """Those on which clients call this machine's nodes of that role."""
        own = [n for n in self._nodes if n["role"] == role and self.host in n["hosts"]]
        return {nodes.get("http_port", nodes["port"]) for nodes in own}

    def rank_among(self, role: str) -> int:
        hosts = [name for nodes in self._nodes if nodes["role"] == role for name in nodes["hosts"]]
        return hosts.index(self.host)

    def _launch(self) -> "subprocess.Popen[bytes]":
        with self.log.open("a") as log:
            self._log_start = log.tell()
            return subprocess.Popen(list(map(str, self._command)), stdout=log, stderr=log)
