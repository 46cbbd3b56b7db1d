"""The image, and the Helm chart on a real API server. Its pods run as processes in namespaces."""

import collections
import contextlib
import json
import os
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support import BINARY, comove, json_lines, wait_for
from support.cluster import NEXT_BINARY, end
from support.containers import Image
from support.fetched import ROOT, fetched
from support.network import own_network
from support.pods import Kubelet

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")

CHART = ROOT / "packaging/helm"
INSIDE = "--cluster=/etc/comove/cluster.toml"


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return Image(BINARY, tmp_path_factory.mktemp("image"))


def latest(port):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port}/v1/latest") as answer:
        return json.load(answer)


def test_the_image_runs_the_main_job_without_root_on_a_read_only_root(image, tmp_path):
    assert image.process["user"]["uid"] != 0
    assert not (image.root / "bin/sh").exists()
    assert (image.root / "usr/share/doc/comove/notices/libraft").exists()
    tmp_path.chmod(0o777)
    with own_network(), contextlib.ExitStack() as running:
        mounts = [(tmp_path, "/data", "rw")]
        up = image.start(mounts=mounts)
        running.callback(end, up)
        wait_for((tmp_path / "cluster.toml").exists)
        feed = ["gen", "--instruments", 300, "--rate", 5000, "--cluster=/data/cluster.toml"]
        running.callback(end, image.start(feed, mounts))
        wait_for(lambda: (latest(7400) or {}).get("groups"), 120)
        status = Path(f"/proc/{up.first_process()}/status").read_text()
        assert "\nUid:\t65532\t" in status
    assert up.returncode == 0


def test_a_node_heeds_a_limit_on_memory_that_is_under_the_files(image, tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 4 16\n")
    comove("plan", "--hosts", tmp_path / "hosts", "--out", tmp_path / "cluster.toml")
    tmp_path.chmod(0o777)
    (tmp_path / "groups/memory").mkdir(parents=True)
    for file in ("memory.max", "memory/memory.limit_in_bytes"):
        (tmp_path / "groups" / file).write_text("2147483648\n")
    mounts = [(tmp_path, "/data", "rw"), (tmp_path / "groups", "/sys/fs/cgroup", "ro")]
    with own_network():
        node = image.start(["node", "--cluster=/data/cluster.toml", "--name=judge-1",
                            "--data=/data/judge"], mounts, stderr=subprocess.PIPE)
        said = node.stderr.readline()
        node.kill()
        node.wait()
    assert "gives 127.0.0.1 16 GB of memory, but its control group allows 2 GB" in said


def test_the_image_knows_time_zones(image):
    reader = image.start(["read", "-", "--zone=Asia/Tokyo"], stdin=subprocess.PIPE,
                         stdout=subprocess.PIPE)
    read, _ = reader.communicate("time,symbol,bid,ask\n2026-03-10 09:00:01,A,1,1\n")
    assert read.split()[1] == "1773100801000000000,A,1,1"


def test_the_image_reads_accents_and_utf16_and_finds_its_authorities(image, tmp_path):
    (tmp_path / "books.csv").write_text("Book,Symbol,Value\nCrédit,XOM,5\n", encoding="utf-16")
    tmp_path.chmod(0o777)
    reader = image.start(["books", "read", "--all", "/data/books.csv"],
                         [(tmp_path, "/data", "ro")], stdout=subprocess.PIPE)
    assert "Credit" in reader.communicate()[0]
    authorities = (image.root / "usr/lib/ssl/cert.pem").readlink()
    assert (image.root / authorities.relative_to("/")).stat().st_size > 0


class Kubernetes(contextlib.ExitStack):
    """An API server, in a namespace `markets` that admits only restricted pods."""

    def __init__(self, folder):
        super().__init__()
        self.programs = fetched("kubernetes")
        self.env = os.environ | {"KUBECONFIG": str(folder / "config"), "HOME": str(folder)}
        subprocess.run(["openssl", "genrsa", "-out", folder / "accounts.key"], check=True)
        (folder / "tokens.csv").write_text("secret,admin,1,system:masters\n")
        store = "http://127.0.0.1:2379"
        log = self.enter_context((folder / "servers.log").open("w"))
        for command in (
            ["etcd", f"--data-dir={folder}/etcd", f"--listen-client-urls={store}",
             f"--advertise-client-urls={store}", "--listen-peer-urls=http://127.0.0.1:2380"],
            ["kube-apiserver", f"--etcd-servers={store}", "--bind-address=127.0.0.1",
             "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
             f"--cert-dir={folder}/certs", f"--token-auth-file={folder}/tokens.csv",
             f"--service-account-key-file={folder}/accounts.key", "--service-account-issuer=test",
             f"--service-account-signing-key-file={folder}/accounts.key"],
        ):
            server = subprocess.Popen([self.programs / command[0], *command[1:]], stderr=log)
            self.callback(server.wait)
            self.callback(server.kill)
        (folder / "config").write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "test",
            "clusters": [{"name": "test", "cluster": {
                "server": "https://127.0.0.1:6443",
                "certificate-authority": f"{folder}/certs/apiserver.crt"}}],
            "users": [{"name": "test", "user": {"token": "secret"}}],
            "contexts": [{"name": "test", "context": {
                "cluster": "test", "user": "test", "namespace": "markets"}}]}))

    def wait(self):
        wait_for(lambda: self.run("kubectl", "get", "--raw=/readyz", check=False).returncode == 0,
                 180)
        self.run("kubectl", "create", "namespace", "markets")
        self.run("kubectl", "label", "namespace", "markets",
                 "pod-security.kubernetes.io/warn=restricted")

    def run(self, program, *arguments, check=True, **options):
        done = subprocess.run([self.programs / program, *map(str, arguments)], env=self.env,
                              capture_output=True, text=True, **options)
        assert not check or done.returncode == 0, done.stderr
        return done

    def objects(self, kinds="statefulsets,configmaps,secrets"):
        return json.loads(self.run("kubectl", "get", kinds, "-o", "json").stdout)["items"]


def plan(folder, *flags):
    folder.mkdir()
    hosts = "".join(f"worker{i} 4 16 zone={'abc'[i % 3]}\n" for i in range(6))
    (folder / "hosts").write_text(hosts)
    comove("plan", "--hosts", folder / "hosts", "--kubernetes", "comove.markets", "--out",
           folder / "cluster.toml", *flags)
    return folder / "cluster.toml"


def helm_template(file, *flags):
    return subprocess.run([fetched("kubernetes") / "helm", "template", "comove", CHART,
                           f"--set-file=cluster={file}", *flags], capture_output=True, text=True)


def test_the_chart_refuses_a_file_of_another_namespace_and_an_unknown_value(tmp_path):
    file = plan(tmp_path / "plan")
    assert "plan with --kubernetes NAME.other" in helm_template(file, "-n", "other").stderr
    assert "replicas" in helm_template(file, "-n", "markets", "--set=replicas=3").stderr


def test_gateways_are_spread_strictly_by_one_key_and_past_tainted_machines(tmp_path):
    file = plan(tmp_path / "plan")
    for flags, strict in ([], "topology"), (["--set=zoneLabel="], "kubernetes.io/hostname"):
        rules = helm_template(file, "-n", "markets", *flags).stdout.split("- topologyKey: ")[1:]
        assert all("nodeTaintsPolicy: Honor" in rule for rule in rules)
        [rule] = (rule for rule in rules if "DoNotSchedule" in rule)
        assert rule.startswith(strict)


def test_names_that_the_chart_could_not_take_are_refused_by_the_plan(tmp_path):
    names = tmp_path / "names.csv"
    names.write_text("symbol,name,sector\n" + "".join(f"S{n},{'x' * 40},y\n" for n in range(25000)))
    with pytest.raises(AssertionError, match="under Kubernetes the limit"):
        plan(tmp_path / "plan", "--names", names)


def test_new_settings_restart_no_pod(tmp_path):
    file = plan(tmp_path / "plan", "--threshold", 0.4)

    def sets():
        rendered = helm_template(file, "-n", "markets").stdout.split("\n---\n")
        return [each for each in rendered if "kind: StatefulSet" in each]

    before = sets()
    file.write_text(file.read_text().replace("threshold = 0.4", "threshold = 0.6"))
    assert len(before) >= 6 and sets() == before
    file.write_text(file.read_text().replace("fan_out = 16", "fan_out = 8"))
    assert not set(sets()) & set(before)


def test_a_large_plan_takes_its_certificate_from_cert_manager(tmp_path):
    file = plan(tmp_path / "plan", "--instruments", 20000, "--list-views", 500)
    rendered = helm_template(file, "-n", "markets", "--set=certificate=issued").stdout
    assert "name: comove-stripe2" in rendered and "name: comove-list-judge" in rendered
    assert "{ key: tls.key, path: credentials/node.key }" in rendered
    assert "{ key: node.token, path: credentials/node.token }" in rendered


def roll(kubelet, names, image):
    for name in reversed(names):
        assert kubelet.stop(name) == 0
        kubelet.start(name, image)
        wait_for(lambda: kubelet.pods[name].passes("readinessProbe"))
        time.sleep(2)  # The chart waits for longer.


def test_the_chart_is_founded_and_upgraded_and_skips_no_version(image, tmp_path):
    file = plan(tmp_path / "plan", "--searchers", 2, "--threshold", 0.4)
    (tmp_path / "next").mkdir()
    next_image = Image(NEXT_BINARY, tmp_path / "next")
    with own_network(), Kubernetes(tmp_path) as api, Kubelet(tmp_path, "markets") as kubelet:
        api.wait()
        api.run("kubectl", "create", "secret", "generic", "comove",
                f"--from-file={file.parent}/credentials")
        rendered = helm_template(file, "-n", "markets").stdout
        api.run("kubectl", "apply", "--dry-run=server", "--validate=strict",
                "--warnings-as-errors", "-f", "-", input=rendered)
        installed = api.run("helm", "install", "comove", CHART, f"--set-file=cluster={file}")
        sets = kubelet.take(api.objects())
        assert len(sets["comove-gateway"]) == 5
        budgets = {each["metadata"]["name"] for each in api.objects("poddisruptionbudgets")}
        assert budgets == set(sets) - {"comove-searcher"}
        for names in sets.values():
            for name in names:
                kubelet.start(name, image)
        pods = list(kubelet.pods.values())
        assert pods[0].container["image"] == f"comove:{image.tag}"
        wait_for(lambda: all(pod.passes("startupProbe") for pod in pods))
        assert not kubelet.pods["comove-gateway-1"].passes("readinessProbe")

        pod, founding = installed.stdout.split(" exec ")[1].split("\n")[0].split(" -- comove ")
        assert kubelet.execute(pod, *founding.split()).wait(120) == 0
        # No quote has come, as on a quiet night.
        wait_for(lambda: all(pod.passes("readinessProbe") for pod in pods))

        # The clients' pod has the same mounts, and is not upgraded.
        client = sets.pop("comove-searcher")[0]
        record = tmp_path / "screen.jsonl"
        start = time.time()

        def shown():
            lines = record.read_text().split("\n")[:-1]
            return [each for each in map(json.loads, lines) if each.get("version", 0) > start]

        with contextlib.ExitStack() as clients, record.open("w") as out:
            feed = kubelet.execute(client, "gen", "--instruments", 300, "--rate", 5000, INSIDE)
            clients.callback(end, feed)
            clients.callback(end, kubelet.execute(client, "watch", "--json", INSIDE, stdout=out))
            wait_for(lambda: any(each.get("groups") for each in shown()), 120)
            start = max(each["version"] for each in shown())

            api.run("helm", "upgrade", "comove", CHART, "--reuse-values", "--set=image.tag=next")
            kubelet.take(api.objects())
            with ThreadPoolExecutor(len(sets)) as side_by_side:
                list(side_by_side.map(lambda names: roll(kubelet, names, next_image),
                                      sets.values()))
            rolled = time.time()
            wait_for(lambda: any(each["version"] > rolled for each in shown()))
            status = kubelet.execute(client, "status", "--wait=60", "--expect=results", "--json",
                                     INSIDE, stdout=subprocess.PIPE)
            nodes = json_lines(status.communicate()[0])
            assert status.returncode == 0 and len(nodes) == len(pods)
        assert feed.returncode == 0

    versions = [each["version"] for each in shown() if each["type"] == "result"]
    assert versions == list(range(start + 1, versions[-1] + 1))
    levels = collections.Counter(json.loads(line)["level"] for log in tmp_path.glob("comove-*.log")
                                 for line in log.read_text().splitlines())
    assert levels["info"] > 0 and levels["critical"] == 0
