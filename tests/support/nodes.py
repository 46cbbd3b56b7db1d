import json
import signal
import subprocess

from support.cluster import LocalCluster, wait_for
from support.restoring import restore_folders

ROLES = {"gateway": 2, "correlator": 10, "judge": 20, "publisher": 30}  # Their first ports.
METRICS = 50


class NodeCluster(LocalCluster):
    """A cluster whose nodes are started, stopped and given a file one by one, with no `up`."""

    def __init__(self, folder, settings="", more="", **counts):
        """`more` is TOML for views and tuning, and `counts` are by role, such as `judge=2`."""
        super().__init__(folder)
        self.counts = {"gateway": 3, "correlator": 1, "judge": 1, "publisher": 1} | counts
        self.running = {}
        self.founds = True
        self.write(settings, more)

    def write(self, settings="", more=""):
        tables = [f'format = 1\nid = "nodes{self.port}"\n[settings]\n{settings}\n{more}']
        for role, first in ROLES.items():
            tables.append(
                f'[[nodes]]\nrole = "{role}"\nhosts = ["127.0.0.1"]\n'
                f"per_host = {self.counts[role]}\nport = {self.port + first}\n"
                f"metrics_port = {self.port + METRICS + first}"
            )
        self.folder.mkdir(exist_ok=True)
        self.file.write_text("\n".join([*tables, f"http_port = {self.port}\n"]))

    def names(self, *roles):
        return [f"{role}-{n + 1}" for role in roles or ROLES for n in range(self.counts[role])]

    def start(self):
        self.start_nodes(*self.names())
        self.wait_for_gateways()
        self.run("status", "--wait", 60, "--expect", "up")

    def start_nodes(self, *names, file=None, **options):
        for name in names:
            flags = ["--cluster", file or self.file, "--name", name, "--data", self.folder / name]
            with (self.folder / f"{name}.log").open("a") as log:
                self.running[name] = self._launch("node", *flags, stderr=log, **options)
        if self.founds and self.running.keys() >= set(self.names("gateway")):
            self.founds = False
            self.found("--main")

    def stop_nodes(self, *names, how=signal.SIGTERM):
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait(30)

    def stop(self):
        for process in self._processes:
            process.kill()
        super().stop()

    def restore(self, *flags: str) -> str:
        """Restores the log from its gateways' folders. Returns what both commands say."""
        gateways = self.names("gateway")
        self.stop_nodes(*(name for name in gateways if name in self.running))
        said = restore_folders(self, *flags)
        self.start_nodes(*gateways)
        said += self.found()
        self.wait_for_gateways()
        return said

    def wait_for_gateways(self):
        def are_ready():
            gateways = self.nodes("gateway")
            return all(node["ready"] for node in gateways) and self.leader()

        wait_for(are_ready)

    def wait_until_sealed(self, version):
        wait_for(lambda: all(node["version"] == version for node in self.nodes("gateway")))

    def node(self, name):
        return next(node for node in self.nodes() if node["name"] == name)

    def leader(self):
        return next((node["name"] for node in self.nodes("gateway") if node.get("leader")), None)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def pipe(self, *flags):
        """`feed - --follow`, which reads its `stdin`, and prints its totals when that closes."""
        streams = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        flags = ["--follow", "--json", "--cluster", self.file, *flags]
        return self._launch("feed", "-", *flags, **streams)

    def json(self, path):
        status, body = self.get(path)
        assert status == 200, f"{path}: {status} {body}"
        return json.loads(body)

    def stored(self, *flags):
        """The cells of each row of `export quotes`."""
        rows = self.run("export", "quotes", *flags).stdout.splitlines()[1:]
        return [row.split(",") for row in rows]
