import signal

from support.cluster import LocalCluster, comove


class PlannedCluster(LocalCluster):
    """A secured cluster from `comove plan`, with an `up` for each of three loopback aliases."""

    HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]

    def start(self):
        if not self.file.exists():
            hosts = self.folder / "hosts"
            self.folder.mkdir(exist_ok=True)
            hosts.write_text("".join(f"{host} 2\n" for host in self.HOSTS))
            flags = ["--secure", "--port", self.port, *self._flags]
            comove("plan", "--hosts", hosts, "--out", self.file, *flags)
        self.machines = {}
        for host in self.HOSTS:
            self.start_machine(host)
        self.run("status", "--wait", 60, "--expect", "up")

    def start_machine(self, host):
        self.machines[host] = self.spawn(
            "up", "--host", host, "--data", self.folder / host, stdout=None
        )

    def stop_machine(self, host):
        self.machines[host].send_signal(signal.SIGTERM)
        assert self.machines[host].wait(30) == 0

    def credential(self, name):
        return (self.folder / "credentials" / name).read_text().strip()
