import contextlib
import signal
import socket

from support.cluster import LocalCluster, comove
from support.restoring import restore_folders


class PlannedCluster(LocalCluster):
    """A secured cluster from `comove plan`, with an `up` for each of three loopback aliases."""

    HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    VOID = "127.0.0.5"

    def start(self):
        if not self.file.exists():
            hosts = self.folder / "hosts"
            self.folder.mkdir(exist_ok=True)
            hosts.write_text("".join(f"{host} 2\n" for host in self.HOSTS))
            flags = ["--secure", "--port", self.port, *self._flags]
            comove("plan", "--hosts", hosts, "--out", self.file, *flags)
            self.founds = True
        self.machines = {}
        for host in self.HOSTS:
            self.start_machine(host)
        if self.founds:
            self.founds = False
            self.found()
        self.run("status", "--wait", 60, "--expect", "up")

    def restore(self, *flags: str, site: str | None = None) -> str:
        """Stops all, restores a log from its gateways' folders, and starts all but founds none."""
        self.stop()
        said = restore_folders(self, *flags, site=site)
        for host in self.HOSTS:
            self.start_machine(host)
        return said

    def start_machine(self, host, file=None):
        flags = ["--host", host, "--data", self.folder / host, "--cluster", file or self.file]
        self.machines[host] = self._launch("up", *flags)

    def stop_machine(self, host):
        self.machines[host].send_signal(signal.SIGTERM)
        assert self.machines[host].wait(30) == 0

    def credential(self, name):
        return (self.folder / "credentials" / name).read_text().strip()

    @contextlib.contextmanager
    def cut_from_leader(self):
        """A cluster file in which the leader's address leads to a socket that never answers."""
        leader = next(node for node in self.nodes("gateway") if node["leader"])
        file = self.folder / "cut.toml"
        file.write_text(self.file.read_text().replace(leader["host"], self.VOID))
        with socket.create_server((self.VOID, leader["port"])):
            yield file
