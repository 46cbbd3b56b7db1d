"""A rotten object is damage and no outage, and a place that hangs delays nothing of the other."""

import base64
import os
import random
import re
import subprocess
import time

from operations.test_procedures import send
from support import BINARY, comove, wait_for
from support.bucket import Bucket
from support.minio import KEYS, Minio
from support.nodes import METRICS, ROLES, NodeCluster
from support.restoring import place

SETTINGS = "window = 20\nmin_moves = 5"
BAD_SECTOR = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
long readlink(const char*, char*, long);
long read(int file, void* into, long bytes) {
  char link[32], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", file);
  readlink(link, path, sizeof path - 1);
  if (strcmp(path, getenv("BAD_FILE")) == 0) return errno = EIO, -1;
  return ((long (*)(int, void*, long))dlsym(RTLD_NEXT, "read"))(file, into, bytes);
}
"""


def use_keys(monkeypatch):
    for name, value in KEYS.items():
        monkeypatch.setenv(name, value)


def feed_much(cluster):
    """Enough that MinIO gives the object a file of its own."""
    draw = random.Random(1)
    rows = (f"{time.time_ns()},{base64.b32encode(draw.randbytes(15)).decode()},1,1\n"
            for _ in range(20_000))
    (cluster.folder / "many.csv").write_text("ts,symbol,bid,ask\n" + "".join(rows))
    cluster.run("feed", cluster.folder / "many.csv")


def metric(cluster, name):
    port = cluster.port + METRICS + ROLES["gateway"]
    page = subprocess.run(["curl", "-s", "--noproxy", "*", f"http://127.0.0.1:{port}/metrics"],
                          capture_output=True, text=True).stdout
    return float(re.search(rf"^comove_{name}\S* (\S+)$", page, re.M)[1])


def test_bits_that_flip_in_a_real_store_are_named_and_mended(tmp_path, monkeypatch):
    use_keys(monkeypatch)
    archive = place(tmp_path, "archive")
    with Minio(tmp_path / "minio") as store:
        with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
            feed_much(cluster)
            cluster.run("archive", "set", "--to", archive, "--every", 1)
            cluster.run("backup", "--to", store.url)
        largest = max(archive.glob("main/*/*.entries"), key=lambda path: path.stat().st_size)
        rotten = [str(largest.relative_to(archive)), "main/restore-0"]
        for name in rotten:
            store.flip_a_bit(name)
        mended = comove("archive", "verify", "--from", store.url, "--mend-from", archive).stdout
        assert re.findall("mended: (.*)", mended) == rotten
        comove("archive", "verify", "--from", store.url)


def test_so_is_a_bad_sector_in_a_folder(tmp_path):
    archive = place(tmp_path, "archive")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", archive, "--every", 1)
        cluster.run("backup", "--to", place(tmp_path, "backup"))
    shim, bad = tmp_path / "shim.so", min(archive.glob("main/*/*.entries"))
    subprocess.run(["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", "-o", shim, "-xc", "-"],
                   input=BAD_SECTOR, text=True, check=True)
    checked = subprocess.run([BINARY, "archive", "verify", "--from", archive], capture_output=True,
                             env=os.environ | {"LD_PRELOAD": shim, "BAD_FILE": bad}, text=True)
    assert f"missing or damaged: {bad.relative_to(archive)}" in checked.stdout


def test_a_store_that_fails_for_every_name_has_lost_nothing(tmp_path, monkeypatch):
    use_keys(monkeypatch)
    with Bucket() as bucket, NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", bucket.url, "--every", 1)
        wait_for(lambda: "restores to" in cluster.run("archive", "show").stdout)
        bucket.refuse = lambda _: (503, {"Code": "SlowDownRead"})
        wait_for(lambda: "answers 503" in cluster.node("gateway-1")["detail"])
        assert "damaged" not in cluster.run("archive", "show").stdout


def test_a_folder_that_hangs_stops_no_upload_to_the_other_and_is_behind(tmp_path):
    hanging, sound = place(tmp_path, "hanging"), place(tmp_path, "sound")
    with NodeCluster(tmp_path / "cluster", SETTINGS, gateway=1) as cluster:
        cluster.run("archive", "set", "--to", hanging, "--to", sound, "--every", 1)
        wait_for(lambda: "restores to" in cluster.run("archive", "show").stdout)
        os.mkfifo(tmp_path / "pipe")
        (tmp_path / "pipe").rename(hanging / "main/owner")
        wait_for(lambda: f"{hanging} does not answer" in cluster.node("gateway-1")["detail"], 120)
        send(cluster, "LATER")
        cluster.run("backup", "--to", place(tmp_path, "backup"))
        wait_for(lambda: metric(cluster, "archive_age_seconds") > 25)
        cluster.run("archive", "set", "--to", sound, "--to", place(tmp_path, "new"))
        wait_for(lambda: "archive" not in cluster.node("gateway-1")["detail"])
        cluster.stop_nodes("gateway-1")
