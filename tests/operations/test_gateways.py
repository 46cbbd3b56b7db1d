"""`comove gateways`: replacing, adding and standing in, on clusters of real processes."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

import pytest

from operations.test_procedures import await_gateways, restart_in_turn, send, stored
from operations.test_released_formats import (
    RELEASES, adopt_folders, like, observe, replace_gateway, restore,
)
from support import BINARY, LocalCluster, comove, json_lines, wait_for
from support.cluster import frozen
from support.planned import PlannedCluster
from support.python_client import install_python_client
from support.users import audited

SPARES = ["127.0.0.5", "127.0.0.6", "127.0.0.7"]

# Sends numbered prices until its input closes.
PYTHON_PRODUCER = """
import select, sys, time
import comove
sent = 0
with comove.Feed(sys.argv[1], line="python") as feed:
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        sent += 1
        feed.send("PYTHON", sent, sent, time_ns=time.time_ns())
print(sent)
"""


@pytest.fixture
def cluster(tmp_path):
    with PlannedCluster(tmp_path, "--threshold", 0.4) as running:
        shutil.copy(running.file, tmp_path / "old.toml")
        running.founders = hosts(running)
        yield running


class Load:
    """Producers in C++ and Python, and a screen, all started before any change."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.record = cluster.folder / "screen.jsonl"
        site = install_python_client(cluster.folder / "client")
        self.generator = cluster.spawn("gen", "--seed", 1, "--instruments", 200)
        self.python = cluster.adopt(subprocess.Popen(
            [sys.executable, "-c", PYTHON_PRODUCER, cluster.folder / "old.toml"], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "PYTHONPATH": site},
        ))
        cluster.run("status", "--wait", 120, "--expect", "results")
        cluster.run("status", "--wait", 120, "--expect", "ready")
        with self.record.open("w") as out:
            cluster.spawn("watch", "--json", stdout=out)
        # The generator begins with some minutes of history, of which a screen is shown only part.
        self.start = int(time.time())
        self.await_results()

    def results(self):
        messages = json_lines(self.record.read_text().rpartition("\n")[0])
        return [m for m in messages if m["type"] == "result" and m["version"] > self.start]

    def await_results(self):
        seen = len(self.results())
        wait_for(lambda: len(self.results()) >= seen + 3)

    def check(self):
        """Both producers still get through, each quote was stored once, and nothing was skipped."""
        self.await_results()
        wait_for(lambda: not self.results()[-1]["missing_lines"])
        sent = int(self.python.communicate(timeout=60)[0])
        flags = ["--cluster", self.cluster.folder / "old.toml"]
        rows = [row.split(",") for row in comove("export", "quotes", *flags).stdout.splitlines()]
        assert [float(row[2]) for row in rows if row[1] == "PYTHON"] == list(range(1, sent + 1))
        assert self.generator.poll() is None
        versions = [result["version"] for result in self.results()]
        assert versions == list(range(versions[0], versions[-1] + 1))


@pytest.fixture
def load(cluster):
    running = Load(cluster)
    yield running
    running.python.kill()
    running.python.wait()


def change(cluster, *arguments, hosts):
    """Gives the command, and starts the new machines when it says so."""
    command = cluster.spawn("gateways", *arguments)
    assert "now lists the new gateways" in command.stdout.readline()
    for host in hosts:
        cluster.start_machine(host)
    output = command.communicate(timeout=120)[0]
    assert command.returncode == 0
    return output


def seats(cluster, file=None):
    """The host and state of each gateway."""
    lines = comove("gateways", "list", "--cluster", file or cluster.file).stdout.splitlines()
    rows = [line.split(maxsplit=2) for line in lines if line.startswith("gateway-")]
    return [(address.partition(":")[0], state) for _, address, state in rows]


def hosts(cluster, file=None):
    return [host for host, _ in seats(cluster, file)]


def leader(cluster):
    return wait_for(lambda: [node for node in cluster.nodes("gateway") if node["leader"]])[0]


def test_every_gateway_is_replaced_under_load(cluster, load):
    founders = sorted(cluster.nodes("gateway"), key=lambda node: not node["leader"])
    for founder, spare in zip(founders, SPARES):
        output = change(cluster, "replace", founder["name"], spare, hosts=[spare])
        assert f"{founder['host']}:{founder['port']} takes no further part" in output
        load.await_results()
    assert sorted(hosts(cluster)) == SPARES

    # The founders still run, and point whoever has the old file to their successors.
    old = comove("status", "--json", "--cluster", cluster.folder / "old.toml", check=False)
    assert [node["state"] for node in json_lines(old.stdout)[:3]] == ["no seat"] * 3
    os.kill(leader(cluster)["pid"], signal.SIGKILL)
    load.check()


def test_a_link_that_is_made_once_all_the_listed_gateways_are_gone_finds_the_new_ones(cluster):
    def send_row(price, split=""):
        feed.stdin.write(f"{time.time_ns()},SPLIT,{price},{split}\n")
        feed.stdin.flush()
        wait_for(lambda: f",SPLIT,{price}" in cluster.run("export", "quotes", check=False).stdout)

    command = [BINARY, "feed", "-", "--follow", "--jumps", "rescale", "--cluster", cluster.file]
    feed = cluster.adopt(subprocess.Popen(command, stdin=subprocess.PIPE, text=True))
    feed.stdin.write("ts,symbol,price,split\n")
    send_row(100)
    for rank, spare in enumerate(SPARES):
        change(cluster, "replace", f"gateway-{rank + 1}", spare, hosts=[spare])
    send_row(102)
    for host in cluster.founders:
        cluster.stop_machine(host)
    send_row(51, split=2)


def test_a_stand_in_is_audited_though_its_command_ends_with_no_leader(cluster):
    for host in cluster.founders[1:]:
        cluster.stop_machine(host)
    wait_for(lambda: not any("leader" in state for _, state in seats(cluster)))
    said = change(cluster, "replace", "gateway-2", SPARES[0], "--gone", hosts=SPARES[:1])
    assert "the log also needs gateway-3" in said
    cluster.start_machine(cluster.founders[2])
    leader(cluster)
    audited(cluster, event="change", what=f"gateway-2 gone, and gave its seat to {SPARES[0]}")


def test_a_gateway_of_a_site_is_replaced_and_the_site_grows(tmp_path):
    def at_site():
        lines = cluster.run("gateways", "list", "--site", "east").stdout.splitlines()
        return [line.split()[1].partition(":")[0] for line in lines]

    with PlannedCluster(tmp_path, "--site", "east") as cluster:
        founders = hosts(cluster)
        cluster.spawn("gen", "--instruments", 200, "--history", 30, "--line", "east")
        cluster.run("status", "--wait", 120, "--expect", "results")
        cluster.run("status", "--wait", 120, "--expect", "ready")
        kept = at_site()
        change(cluster, "replace", "east-gateway-2", SPARES[0], hosts=SPARES[:1])
        change(cluster, "add", *SPARES[1:], "--site", "east", hosts=SPARES[1:])
        assert at_site() == [kept[0], SPARES[0], kept[2], *SPARES[1:]]
        assert hosts(cluster) == founders
        changed_at = time.time()
        wait_for(lambda: cluster.nodes("publisher")[0]["version"] > changed_at + 1)


def test_the_restore_of_a_site_is_audited(tmp_path):
    with PlannedCluster(tmp_path, "--site", "east") as cluster:
        send(cluster, "KEPT", "--line", "east")
        assert "site east: up to" in cluster.restore(site="east")
        assert "site east is restored" in cluster.found()
        audited(cluster, event="change", what="restored the log of site east")
        assert "site east is already founded" in cluster.found()
        assert cluster.run("audit").stdout.count("restored the log") == 1
        assert stored(cluster) == ["KEPT"]


def test_three_grow_to_five_under_load_and_then_survive_two_losses(cluster, load):
    certificate = cluster.credential("node.pem")
    change(cluster, "add", *SPARES[:2], hosts=SPARES[:2])
    assert hosts(cluster) == cluster.founders + SPARES[:2]
    assert cluster.credential("node.pem") == certificate
    await_gateways(cluster)
    audited(cluster, who="node", what=f"added gateways at {SPARES[0]} and {SPARES[1]}")

    founders = sorted(cluster.nodes("gateway")[:3], key=lambda node: not node["leader"])
    with frozen(founders[:2]):
        load.check()


def test_a_lost_machine_is_replaced_while_the_others_run(cluster):
    send(cluster, "BEFORE")
    lost = leader(cluster)
    cluster.stop_machine(lost["host"])
    cluster.file.write_text(cluster.file.read_text().replace(lost["host"], SPARES[0]))
    cluster.start_machine(SPARES[0])
    cluster.run("gateways", "replace", lost["name"], SPARES[0], "--wait", 60)
    audited(cluster, who="node", what=f"moved {lost['name']} to {SPARES[0]}")
    others = [host for host in cluster.founders if host != lost["host"]]
    restart_in_turn(cluster, others)
    cluster.run("status", "--wait", 60, "--expect", "up")
    cluster.stop_machine(others[0])
    send(cluster, "AFTER")
    assert stored(cluster) == ["BEFORE", "AFTER"]


@pytest.mark.parametrize("changed_before", [False, True])
def test_a_cluster_restarts_without_a_gateway_that_is_gone(cluster, changed_before):
    gone, *survivors = cluster.founders
    if changed_before:
        change(cluster, "replace", "gateway-3", SPARES[1], hosts=[SPARES[1]])
        survivors.append(SPARES[1])
    send(cluster, "BEFORE")
    cluster.stop()
    for host in survivors:
        cluster.start_machine(host)
    wait_for(lambda: sum(node["state"] == "no quorum" for node in cluster.nodes("gateway")) == 2)

    refused = cluster.run("gateways", "replace", "gateway-1", SPARES[0], check=False)
    assert refused.returncode == 1 and "add --gone" in refused.stderr
    change(cluster, "replace", "gateway-1", SPARES[0], "--gone", hosts=SPARES[:1])
    send(cluster, "AFTER")
    assert stored(cluster) == ["BEFORE", "AFTER"]

    # If it comes back after all, it hears that it was replaced.
    old_file = cluster.folder / "old.toml"
    cluster.start_machine(gone, old_file)
    status = ["status", "--json", "--cluster", old_file]
    wait_for(lambda: json_lines(comove(*status, check=False).stdout)[0]["state"] == "no seat")


def test_machines_restarted_with_the_old_file_or_an_empty_disk_do_no_harm(cluster):
    send(cluster, "BEFORE")
    change(cluster, "add", *SPARES[:2], hosts=SPARES[:2])
    old_file = cluster.folder / "old.toml"
    for host in cluster.founders:
        cluster.stop_machine(host)
    for host in cluster.founders[:2]:
        shutil.rmtree(cluster.folder / host)
    for host in cluster.founders:
        cluster.start_machine(host, old_file)
    await_gateways(cluster)
    assert hosts(cluster, old_file) == cluster.founders + SPARES[:2]
    for host in cluster.founders[:2]:
        cluster.stop_machine(host)
    # Both correlators are down now, and a file would wait for its result if its second had passed.
    subprocess.run([BINARY, "feed", "-", "--follow", "--cluster", cluster.file], text=True,
                   input=f"ts,symbol,bid,ask\n{time.time_ns()},AFTER,10.00,10.01\n",
                   check=True, timeout=60)
    assert stored(cluster) == ["BEFORE", "AFTER"]


def test_a_backup_is_restored_at_other_addresses(cluster):
    send(cluster, "KEPT")
    change(cluster, "replace", "gateway-1", SPARES[0], hosts=SPARES[:1])
    cluster.stop()
    moved = {SPARES[0]: "127.0.0.8", cluster.founders[1]: SPARES[1], cluster.founders[2]: SPARES[2]}
    shutil.copytree(cluster.folder / SPARES[0], cluster.folder / moved[SPARES[0]])
    text = cluster.file.read_text()
    for old, new in moved.items():
        text = text.replace(f'"{old}"', f'"{new}"')
    cluster.file.write_text(text)
    for host in moved.values():
        cluster.start_machine(host)
    wait_for(lambda: all(node["pid"] for node in cluster.nodes("gateway")))
    assert "restored from gateway-1" in cluster.found()
    wait_for(lambda: all(node["state"] != "no gateway" for node in cluster.nodes()))
    send(cluster, "AFTER")
    assert stored(cluster) == ["KEPT", "AFTER"]


def test_a_file_from_after_the_backup_leads_to_the_restored_gateways(cluster):
    send(cluster, "KEPT")
    cluster.stop()
    for host in cluster.founders:
        shutil.copytree(cluster.folder / host, cluster.folder / "backup" / host)
    cluster.start()
    change(cluster, "replace", "gateway-1", SPARES[0], hosts=SPARES[:1])
    change(cluster, "replace", "gateway-2", SPARES[1], hosts=SPARES[1:2])
    cluster.stop()
    later = shutil.copy(cluster.file, cluster.folder / "later.toml")
    shutil.copy(cluster.folder / "old.toml", cluster.file)
    for host in cluster.founders:
        shutil.rmtree(cluster.folder / host)
        shutil.copytree(cluster.folder / "backup" / host, cluster.folder / host)
    for host in SPARES[:2]:
        shutil.rmtree(cluster.folder / host)
    cluster.restore()
    cluster.found()
    # This needs most gateways, for the catalog and for the clock.
    wait_for(lambda: comove("tokens", "--cluster", later, check=False).returncode == 0)


def test_a_new_gateway_may_start_from_a_backup_of_another(cluster):
    send(cluster, "BEFORE")
    source = cluster.founders[1]
    cluster.stop_machine(source)
    shutil.copytree(cluster.folder / source / "gateway-2", cluster.folder / SPARES[0] / "gateway-1")
    cluster.start_machine(source)
    send(cluster, "SINCE")
    change(cluster, "replace", "gateway-1", SPARES[0], hosts=SPARES[:1])
    cluster.stop_machine(source)
    send(cluster, "AFTER")
    assert stored(cluster) == ["BEFORE", "SINCE", "AFTER"]


@pytest.mark.parametrize("release", RELEASES, ids=lambda path: path.name)
def test_the_gateways_of_a_released_cluster_are_all_replaced(release, tmp_path):
    expected = json.loads((release / "expected.json").read_text())
    with restore(release, tmp_path, "nothing") as cluster:
        for number in (1, 2, 3):
            replace_gateway(cluster, number, cluster.port + 70 + number, tmp_path / "new")
        assert like(expected, observe(cluster, release)) == expected
        cluster.stop()

        # The log knows these ports now, so `up` may not change them.
        moved = comove("up", "--data", tmp_path, "--port", cluster.port + 1, check=False)
        assert "rewrites only a file of its own" in moved.stderr
        adopt_folders(cluster, tmp_path / "new")
        cluster.start()
        await_gateways(cluster)
        cluster.run("status", "--wait", 60, "--expect", "up")
        assert like(expected, observe(cluster, release)) == expected


def test_a_single_gateway_becomes_three_while_it_is_stopped(tmp_path):
    with LocalCluster(tmp_path) as cluster:
        three = cluster.file.read_text()
        cluster.stop()
        for folder in tmp_path.glob("gateway-*"):
            shutil.rmtree(folder)
        cluster.file.write_text(three.replace("per_host = 3\n", "", 1))
        cluster.founds = True
        cluster.start()
        send(cluster, "ALONE")
        refused = cluster.run("gateways", "add", *SPARES[:2], check=False)
        assert "a single gateway cannot be changed while it runs" in refused.stderr
        cluster.stop()
        cluster.file.write_text(three)
        cluster.founds = True
        cluster.start()
        await_gateways(cluster)
        send(cluster, "AFTER")
        assert stored(cluster) == ["ALONE", "AFTER"]


def test_an_interrupted_command_is_given_again_and_keeps_the_rest_of_the_file(cluster):
    cluster.file.write_text("# Ours.\n" + cluster.file.read_text() + "\n# Also ours.\n")
    first = cluster.run("gateways", "add", *SPARES[:2], "--wait", 0, check=False)
    assert first.returncode == 1 and "gateway-4 does not answer" in first.stderr
    assert hosts(cluster) == cluster.founders
    text = cluster.file.read_text()
    change(cluster, "add", *SPARES[:2], hosts=SPARES[:2])
    cluster.run("gateways", "add", *SPARES[:2])
    assert cluster.file.read_text() == text
    assert text.startswith("# Ours.\n") and text.endswith("# Also ours.\n")
    assert "at most 5" in cluster.run("gateways", "add", *SPARES[1:], check=False).stderr


def test_mistakes_are_refused_and_change_nothing(cluster, tmp_path):
    text = cluster.file.read_text()
    for arguments, reason in [
        (["add", SPARES[0]], "name two hosts"),
        (["add", SPARES[0], cluster.founders[0]], "both listen on"),
        (["replace", "gateway-9", SPARES[0]], "no gateway named"),
        (["replace", "gateway-1", "host:7400"], "without a port"),
        (["replace", "gateway-1", cluster.founders[1]], "both listen on"),
        (["replace", "gateway-1", SPARES[0], "--gone"], "still runs"),
    ]:
        refused = cluster.run("gateways", *arguments, check=False)
        assert refused.returncode == 1 and reason in refused.stderr, arguments
    assert cluster.file.read_text() == text

    (tmp_path / "viewer/credentials").mkdir(parents=True)
    for name in ("cluster.toml", "credentials/authority.pem", "credentials/view.token"):
        shutil.copy(tmp_path / name, tmp_path / "viewer" / name)
    flags = ["--cluster", tmp_path / "viewer/cluster.toml"]
    refused = comove("gateways", "replace", "gateway-1", SPARES[0], *flags, check=False)
    assert "node token" in refused.stderr
