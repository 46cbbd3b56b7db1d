"""A real S3-compatible store on loopback."""

import hashlib
import os
import re
import subprocess
from pathlib import Path

from support.cluster import reserve_ports, wait_for
from support.fetched import fetched

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "testtest"}


class Minio:
    """One bucket, at `url`. Use it in a `with`."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self._programs = fetched("minio")
        self.port, self._reservation = reserve_ports()
        self.url = f"http://127.0.0.1:{self.port}/bucket"

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        with self._reservation:
            self.kill()

    def start(self):
        settings = {"MINIO_ROOT_USER": "test", "MINIO_ROOT_PASSWORD": "testtest",
                    "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
        self.process = subprocess.Popen(
            [self._programs / "minio", "server", "--quiet", self.folder, "--address",
             f"127.0.0.1:{self.port}", "--certs-dir", self.folder.with_name("certs")],
            env=os.environ | settings)
        wait_for(lambda: self._put("") in ("200", "409"))

    def kill(self):
        self.process.kill()
        self.process.wait()

    def names(self, pattern):
        bucket = self.folder / "bucket"
        return sorted(str(path.relative_to(bucket)) for path in bucket.glob(pattern))

    def overwrite(self, name):
        assert self._put("/" + name, "rubbish") == "200"

    def flip_a_bit(self, name: str) -> None:
        """On its disk. A small object shares a file with its description, and comes last."""
        folder = self.folder / "bucket" / name
        file = next(folder.glob("*/part.1"), folder / "xl.meta")
        content = bytearray(file.read_bytes())
        content[-20] ^= 1
        file.write_bytes(content)

    def keep_versions(self) -> None:
        body = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        assert self._put("?versioning=", body) == "200"

    def versions(self) -> list[str]:
        """The name of each version of each object, and of each mark of a deletion."""
        return re.findall("<Key>(.*?)</Key>", self._call("GET", "?versions=", ""))

    def _put(self, path, body=""):
        return self._call("PUT", path, body, "-o", os.devnull, "-w", "%{http_code}")

    def _call(self, method: str, path: str, body: str, *flags: str) -> str:
        return subprocess.run(
            ["curl", "-s", "--noproxy", "*", *flags, "-X", method,
             "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test:testtest", "--data-binary", body,
             "-H", "x-amz-content-sha256: " + hashlib.sha256(body.encode()).hexdigest(),
             "-H", "Content-Type: application/octet-stream", self.url + path],
            capture_output=True, text=True, timeout=60).stdout
