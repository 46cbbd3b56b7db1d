"""What the scripts of the tester `clients` add to the shared rigs."""
from connectors_rig import *
from record8_rig import CutCluster
from firm_rig import _children

FOLLOW = """
import comove, dataclasses, json, sys
for m in comove.follow(sys.argv[1], sys.argv[2], int(sys.argv[4]) if sys.argv[4:] else None, position=sys.argv[3] or None):
    print(json.dumps({"type": type(m).__name__.lower()} | dataclasses.asdict(m)), flush=True)
"""


class Follower:
    """`comove watch --position` or Python's `follow`, as a process. `seen` has its messages, each with the time `at` which it came."""

    def __init__(self, cluster, kind, view="default", position=None, after=None):
        position = cluster.dir / f"{kind}-{view}.position" if position is None else position or ""
        self.kind, self.view, self.seen, self.errors = kind, view, [], cluster.dir / f"{kind}-{view}.errors"
        self.words = ([COMOVE, "watch", "--json", "--view", view, *["--position", position] * bool(position), "--cluster", cluster.file] + ["--after", after] * (after is not None)
                      if kind == "watch" else [sys.executable, "-c", FOLLOW, cluster.file, view, position] + [after] * (after is not None))
        self.start()

    def start(self):
        self.child = child = subprocess.Popen(list(map(str, self.words)), stdout=subprocess.PIPE, stderr=open(self.errors, "a"), text=True)
        _children.append(child)

        def read():
            for line in child.stdout:
                if line.endswith("\n"):
                    self.seen.append(json.loads(line) | {"at": time.time()})

        self.reader = threading.Thread(target=read, daemon=True)
        self.reader.start()

    def stop(self):
        self.child.terminate()
        self.child.wait(60)
        self.reader.join()

    def of(self, kind):
        return [each for each in self.seen if each["type"] == kind]

    def versions(self):
        return [each["version"] for each in self.of("result")]
