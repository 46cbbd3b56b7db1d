"""Stands in for the kubelet: runs the pods of a chart's objects with their probes and mounts."""

import base64
import contextlib
import http.client
import itertools
import os
import re
import ssl
import subprocess
import tempfile
import threading
from pathlib import Path

from support.cluster import end, wait_for


def ip(*words, network=None):
    enter = ["nsenter", f"--target={network}", "--net"] if network else []
    subprocess.run([*enter, "ip", *" ".join(words).split()], check=True)


class Pod:
    def __init__(self, name, host, address, spec, holder):
        self.name, self.host, self.address, self.spec = name, host, address, spec
        (self.container,) = spec["containers"]
        self.holder = holder
        self.mounts = []
        self.process = None

    def port(self, name):
        (port,) = (port for port in self.container["ports"] if port["name"] == name)
        return port["containerPort"]

    def passes(self, probe):
        """As the kubelet does, it calls the pod's address, and checks no certificate."""
        call = self.container[probe]["httpGet"]
        assert call["scheme"] == "HTTPS"
        connection = http.client.HTTPSConnection(self.address, self.port(call["port"]), timeout=10,
                                                 context=ssl._create_unverified_context())
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", call["path"])
            return connection.getresponse().status == 200
        return False


class Kubelet(contextlib.ExitStack):
    """Use it within `own_network`. Each pod has a network of its own, and a new address."""

    def __init__(self, folder, namespace):
        super().__init__()
        self.folder, self.namespace = folder, namespace
        self.pods = {}
        self.memory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.naming = threading.Lock()
        self.numbers = itertools.count(2)
        self.hosts = folder / "hosts"
        self.hosts.write_text("")
        self.hosts.chmod(0o644)
        ip("link add pods type bridge")
        ip("address add 10.9.0.1/24 dev pods")
        ip("link set pods up")
        # While the log runs, the last pod of a set would serve on.
        self.callback(lambda: [self.stop(name) for name in sorted(
            self.pods, key=lambda name: "gateway" not in name)])

    def take(self, objects):
        """The pods' names, for each set. Running pods get the new files."""
        self.objects = {(each["kind"], each["metadata"]["name"]): each for each in objects}
        for pod in self.pods.values():
            self._volumes(pod)
        sets = {}
        for (kind, name), each in self.objects.items():
            if kind == "StatefulSet":
                first = each["spec"]["ordinals"]["start"]
                sets[name] = [f"{name}-{first + i}" for i in range(each["spec"]["replicas"])]
        return sets

    def start(self, name, image):
        spec = self.objects["StatefulSet", name.rpartition("-")[0]]["spec"]
        number = next(self.numbers)
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        pod = self.pods[name] = Pod(name, f"{name}.{spec['serviceName']}.{self.namespace}.svc",
                                    f"10.9.0.{number}", spec["template"]["spec"], holder)
        wait_for(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n")
        ip(f"link add pod{number} master pods up type veth peer name eth0 netns {holder.pid}")
        ip(f"address add {pod.address}/24 dev eth0", network=holder.pid)
        ip("link set eth0 up", network=holder.pid)
        ip("link set lo up", network=holder.pid)
        self._name_pods()
        volumes = self._volumes(pod)
        for claim in spec.get("volumeClaimTemplates", []):
            volumes[claim["metadata"]["name"]] = self._writable(pod, self.folder / f"disk-{name}")
        pod.mounts = [(self.hosts, "/etc/hosts", "ro")] + [
            (volumes[each["name"]], each["mountPath"], "ro" if each.get("readOnly") else "rw")
            for each in pod.container["volumeMounts"]]
        pod.image = image
        pod.env = {each["name"]: each.get("value", name) for each in pod.container["env"]}
        with (self.folder / f"{name}.log").open("a") as log:
            pod.process = self.execute(
                name, *(re.sub(r"\$\((POD|MACHINE)\)", name, it) for it in pod.container["args"]),
                stderr=log)

    def execute(self, name, *arguments, **options):
        pod = self.pods[name]
        user = "{runAsUser}:{runAsGroup}".format(**pod.spec["securityContext"])
        return pod.image.start(arguments, pod.mounts, pod.env, pod.holder.pid, user, **options)

    def stop(self, name):
        pod = self.pods.pop(name)
        try:
            if pod.process:
                end(pod.process, 30)
        finally:
            end(pod.holder)
            self._name_pods()
        return pod.process and pod.process.returncode

    def _name_pods(self):
        """In one write of one size, so that no reader sees half of it."""
        with self.naming, self.hosts.open("r+") as file:
            names = "".join(f"{pod.address} {pod.host}\n" for pod in list(self.pods.values()))
            file.write(names.ljust(4000, "\n"))

    def _volumes(self, pod):
        found = {}
        for volume in pod.spec["volumes"]:
            own = f"{pod.name}-{pod.holder.pid}-{volume['name']}"
            if "emptyDir" in volume:
                found[volume["name"]] = self._writable(pod, self.folder / own)
            else:
                found[volume["name"]] = self._project(volume["projected"], self.memory / own)
        return found

    def _writable(self, pod, folder):
        folder.mkdir(exist_ok=True)
        os.chown(folder, 0, pod.spec["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        return folder

    def _project(self, projected, folder):
        """The files lie behind a link, which changes them all at once."""
        files = {}
        for source in projected["sources"]:
            if "configMap" in source:
                data = self.objects["ConfigMap", source["configMap"]["name"]]["data"]
                files |= {path: text.encode() for path, text in data.items()}
            else:
                data = self.objects["Secret", source["secret"]["name"]]["data"]
                files |= {item["path"]: base64.b64decode(data[item["key"]])
                          for item in source["secret"]["items"]}
        edition = folder / f"..{len(list(folder.glob('*')))}"
        for path, content in files.items():
            (edition / path).parent.mkdir(parents=True, exist_ok=True)
            (edition / path).write_bytes(content)
            (edition / path).chmod(projected["defaultMode"])
        for each in (folder, edition, *edition.glob("*/")):
            each.chmod(0o755 if each.is_dir() else projected["defaultMode"])
        (folder / "..next").symlink_to(edition.name)
        (folder / "..next").replace(folder / "..data")
        for top in {path.partition("/")[0] for path in files}:
            if not (folder / top).is_symlink():
                (folder / top).symlink_to(f"..data/{top}")
        return folder
