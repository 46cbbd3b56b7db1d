"""Today's binary opens the secured clusters in `released`, whose files are never changed.

Each has five gateways in three zones. In its past are named tokens, list views, a split and a
restore, and it was stopped while one zone was excused. The credentials are made anew for each run,
and the named tokens last ten years.

To add a release, which takes ten minutes, run this from `tests`:
COMOVE_BINARY=ITS_BINARY python3 -m operations.test_released_users operations/released/X.Y.Z-secured
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from operations.test_released_formats import SECURED_RELEASES, like, replayed
from support import comove, json_lines, wait_for
from support.planned import PlannedCluster
from support.small_market import BANKS, ENERGY, LONERS, START, write_prices
from support.users import ask, create_token

SECONDS = 50
SPLIT_S = 25
DESK = "desk@user:ann"


class ReleasedCluster(PlannedCluster):
    HOSTS = [f"127.0.0.{n}" for n in range(2, 7)]
    # The roster names its gateways' ports.
    PORT = 19_400

    def __init__(self, folder):
        super().__init__(folder, port=self.PORT)
        hosts = folder / "hosts"
        hosts.write_text("".join(f"{at} 2 zone={zone}\n" for at, zone in zip(self.HOSTS, "aabbc")))
        flags = f"--secure --port {self.PORT} --searchers 0 --window 20 --min-moves 5"
        comove("plan", "--hosts", hosts, "--out", self.file, *flags.split())

    def ask(self, method, path, token, body=None):
        address = f"https://{self.HOSTS[-1]}:{self.port}"
        request = (self, method, path, token, address, body)
        response = wait_for(lambda: (got := ask(*request)).status != 503 and got)
        return response.status, json.loads(response.body or "null")

    def feed(self, seconds, token):
        """Sends a growing file, and returns the last result of the token's list view."""
        prices = write_prices(self.folder / "prices.csv", (ENERGY, BANKS), LONERS, seconds)
        header, *rows = (row.split(",") for row in prices.read_text().splitlines())
        for row in rows[SPLIT_S:]:
            row[1] = f"{float(row[1]) / 2:.4f}"
        prices.write_text("".join(",".join(row) + "\n" for row in (header, *rows)))
        self.run("feed", prices, "--jumps", "keep")
        path = f"/v1/results/{START + seconds}?view={DESK}"
        return wait_for(lambda: (got := self.ask("GET", path, token))[0] == 200 and got[1])


def observe(cluster, tokens):
    """What each token's holder, and the operator, can see of the recorded seconds."""
    paths = [f"/v1/results?from={START}&to={START + SECONDS}&view={view}"
             for view in ("default", DESK, "dropped@user:ann")]
    seen = {
        "quotes": cluster.run("export", "quotes").stdout.splitlines(),
        "digests": replayed(cluster, "default", START + SECONDS),
        "tokens": [line.split()[0] for line in cluster.run("tokens").stdout.splitlines()],
    }
    for name, token in tokens.items():
        answers = [cluster.ask("GET", path, token) for path in paths]
        seen[name] = [body if status == 200 else status for status, body in answers]
    return seen


@pytest.mark.parametrize("release", SECURED_RELEASES, ids=lambda path: path.name)
@pytest.mark.parametrize("lost", ["nothing", "*/*/checkpoint"])
def test_a_released_cluster_keeps_its_users_and_their_views(release, lost, tmp_path):
    expected = json.loads((release / "expected.json").read_text())
    tokens = expected["secrets"]
    # Release 0.6.0 gave no gap for what came before a share.
    if (shared := expected["seen"]["bob"][1])["from"] > START:
        hidden = {"from": START, "to": shared["from"] - 1, "cause": "view not in force"}
        shared |= {"from": START, "gaps": [hidden, *shared["gaps"]]}
    # Releases before 0.9.0 told a sharer that a group began before the share.
    for result in shared["results"]:
        for group in result["groups"]:
            group["since"] = max(group["since"], shared["results"][0]["version"])
    cluster = ReleasedCluster(tmp_path)
    shutil.copytree(release, tmp_path, dirs_exist_ok=True)
    for path in list(tmp_path.glob(lost)):
        path.unlink()
    with cluster:
        wait_for(lambda: cluster.run("gateways", "list").stdout.count("  ready") == 5)
        last = f"/v1/results/{START + SECONDS}?view={DESK}"
        wait_for(lambda: cluster.ask("GET", last, tokens["ann"])[0] == 200)
        assert like(expected["seen"], observe(cluster, tokens)) == expected["seen"]
        trail = json_lines(cluster.run("audit").stdout)
        assert all(line in trail for line in expected["audit"])
        assert sum("restored" in line["what"] for line in trail) == 1

        # This window holds the split, and most of it is in the old data.
        result = cluster.feed(SECONDS + 3, tokens["bob"])
        assert sorted(group["members"] for group in result["groups"]) == [ENERGY, BANKS]
        quotes = cluster.run("export", "quotes").stdout.splitlines()[1:]
        assert len(set(quotes)) == len(quotes) >= (SECONDS + 3) * len(ENERGY + BANKS + LONERS)


def record(folder, release):
    cluster = ReleasedCluster(folder)
    cluster.founds = True
    with cluster:
        tokens = {
            name: create_token(cluster, name, "--user", name, "--rights", "read,create",
                               "--days", 3660)
            for name in ("ann", "bob", "cy", "gone")
        }
        ann = tokens["ann"]
        wait_for(lambda: cluster.ask("GET", "/v1/views", ann)[0] == 200)
        for name in ("desk", "dropped"):
            assert cluster.ask("PUT", f"/v1/views/{name}", ann, {"symbols": ENERGY})[0] == 201
        cluster.feed(22, ann)
        cluster.run("split", ENERGY[0], "2:1", "--at", START + SPLIT_S)
        cluster.run("tokens", "revoke", "gone")
        assert cluster.ask("DELETE", "/v1/views/dropped", ann)[0] == 204
        cluster.feed(30, ann)

        cluster.stop()
        for gateway in list(folder.glob("*/gateway-[2-5]")):
            shutil.rmtree(gateway)
        cluster.founds = True
        cluster.start()
        wait_for(lambda: cluster.run("gateways", "list").stdout.count("  ready") == 5)
        cluster.run("tokens", "reinstate", "--all")
        wait_for(lambda: cluster.ask("GET", "/v1/views", ann)[0] == 200)
        changed = {"symbols": ENERGY + BANKS, "shares": ["user:bob"]}
        assert cluster.ask("PUT", "/v1/views/desk", ann, changed)[0] == 200
        cluster.feed(40, ann)
        wait_for(lambda: len(list(folder.glob("*/*/segment-*-*.*"))) >= 5, seconds=700)

        for host in cluster.HOSTS[:2]:
            cluster.stop_machine(host)
        wait_for(lambda: cluster.run("gateways", "list").stdout.count("excused") == 2)
        cluster.feed(SECONDS, ann)
        expected = {"secrets": tokens, "seen": observe(cluster, tokens),
                    "audit": json_lines(cluster.run("audit").stdout)}
    unwanted = shutil.ignore_patterns("*.csv", "*.lock", "*.log", "credentials", "hosts", "born")
    shutil.copytree(folder, release, ignore=unwanted)
    (release / "expected.json").write_text(json.dumps(expected, indent=0) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record(Path(scratch), Path(sys.argv[1]))
