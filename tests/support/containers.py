"""Runs the built image as a container engine would, in namespaces. It needs root."""

import json
import os
import shlex
import signal
import subprocess
from pathlib import Path

from support.cluster import wait_for
from support.fetched import ROOT


class Image:
    """Built from `program` by scripts/image, and unpacked in `folder`."""

    def __init__(self, program, folder):
        built = subprocess.check_output([ROOT / "scripts/image", program, folder], text=True)
        self.archive = Path(built.strip())
        layout = folder / "layout"
        layout.mkdir()
        subprocess.run(["tar", "-xf", self.archive, "-C", layout], check=True)
        manifest = json.loads((layout / "index.json").read_text())["manifests"][0]
        self.tag = manifest["annotations"]["org.opencontainers.image.ref.name"]
        subprocess.run(["umoci", "unpack", "--image", f"{layout}:{self.tag}", folder / "bundle"],
                       check=True)
        self.root = folder / "bundle/rootfs"
        self.process = json.loads((folder / "bundle/config.json").read_text())["process"]

    def start(self, arguments=None, mounts=(), env=None, network=None, user=None, **options):
        """As process 1, on a read-only root. A mount is its source, its target and ro or rw."""
        script = [f"mount --bind -o ro {self.root} {self.root}",
                  f"mount -t proc proc {self.root}/proc", f"mount --rbind /dev {self.root}/dev"]
        for folder in ("proc", "dev"):
            (self.root / folder).mkdir(exist_ok=True)
        for source, target, mode in mounts:
            point = self.root / target.lstrip("/")
            point.mkdir(parents=True, exist_ok=True) if source.is_dir() else point.touch()
            script.append(f"mount --bind -o {mode} {source} {point}")
        command = self.process["args"]
        if arguments is not None:
            command = [command[0], *map(str, arguments)]
        settings = [*self.process["env"], *(f"{key}={text}" for key, text in (env or {}).items())]
        user = user or "{uid}:{gid}".format(**self.process["user"])
        script.append(shlex.join(["exec", "env", "-i", *settings, "/usr/sbin/chroot",
                                  f"--userspec={user}", str(self.root), *command]))
        enter = ["nsenter", f"--target={network}", "--net"] if network else []
        return Container([*enter, "unshare", "--mount", "--pid", "--fork", "--kill-child",
                          "sh", "-ec", "\n".join(script)], text=True, **options)


class Container(subprocess.Popen):
    def first_process(self):
        children = Path(f"/proc/{self.pid}/task/{self.pid}/children")
        return int(wait_for(children.read_text))

    def terminate(self):
        if self.poll() is None:
            os.kill(self.first_process(), signal.SIGTERM)

    def kill(self):
        # A change of user has undone --kill-child.
        if self.poll() is None:
            os.kill(self.first_process(), signal.SIGKILL)
