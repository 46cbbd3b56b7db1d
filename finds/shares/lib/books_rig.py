"""Adds to risk_rig a log that has deleted its start, and two releases."""
import firm_rig
from risk_rig import *

NEW, OLD = COMOVE, os.environ.get("COMOVE_080", "/work/team/builds/0.8.0/comove")


def use(program):
    """For the nodes and commands that are started from now on."""
    firm_rig.COMOVE = program


def limited(text):
    return text.replace("\nretention_bytes = 0", "\nretention_bytes = 300000000")


class Feeder:
    def __init__(self, cluster):
        self.cluster, self.began = cluster, int(time.time()) - DAY
        self.at = self.began

    def __call__(self):
        """About 20 MB, and 45 s."""
        self.cluster.run("gen", "--profile", "small", "--rate", 200_000, "--history", 0, "--seconds", 30, "--start", self.at + 15)
        self.at += 45

    def first(self):
        return wait(lambda: self.cluster.ask("GET", "/v1/range")[1].get("first"))

    def until_deleted(self, version):
        for _ in range(40):
            if self.first() > version:
                return
            self()
        raise RuntimeError("nothing is deleted")

    def settle(self):
        wait(lambda: self.cluster.must("GET", "/v1/range")["last"] >= self.at - 1)


def restart(cluster, *names):
    for name in names or list(cluster.nodes):
        cluster.kill(name)
        cluster.start(name)
        cluster.ready()
