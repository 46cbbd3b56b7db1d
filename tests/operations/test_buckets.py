"""Archives and backups get on with what S3 answers."""

import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import LocalCluster, comove, wait_for
from support.bucket import Bucket, Refusal, Request
from support.cluster import frozen
from support.minio import KEYS, Minio
from support.restoring import FLAGS, MARKET, place


def write_keys(file: Path, sections: dict[str, str]) -> None:
    draft = file.with_suffix(".new")
    draft.write_text("".join(
        f"[{name}]\n# Renewed.\naws_access_key_id = {key}\naws_secret_access_key = a/b+c=\n"
        for name, key in sections.items()))
    draft.rename(file)


@pytest.fixture
def keys(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    for name in *KEYS, "AWS_PROFILE", "AWS_REGION", "AWS_DEFAULT_REGION":
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(file := tmp_path / "credentials"))
    write_keys(file, {"default": "first"})
    return file


@pytest.fixture
def bucket() -> Iterator[Bucket]:
    with Bucket() as server:
        yield server


@pytest.fixture
def cluster(tmp_path: Path, keys: Path) -> Iterator[LocalCluster]:
    with LocalCluster(tmp_path / "cluster", *FLAGS) as running:
        running.spawn(*MARKET)
        yield running


def test_passing_errors_and_cold_objects_stop_no_backup(
        cluster: LocalCluster, bucket: Bucket, tmp_path: Path) -> None:
    faults = {"PUT": [503, 500], "GET": [500, 429], "HEAD": [503]}
    cold: set[str] = set()

    def refuse(request: Request) -> Refusal | None:
        if request.path.endswith(".entries") and faults.get(request.command):
            return faults[request.command].pop(), {"Code": "SlowDown"}
        if request.command == "PUT":
            cold.discard(request.path)
        if request.command == "GET" and request.path in cold:
            return 403, {"Code": "InvalidObjectState"}
        return None

    bucket.refuse = refuse
    cluster.run("archive", "set", "--to", place(tmp_path, "archive"), "--every", 1)
    cluster.run("backup", "--to", bucket.url)
    assert not any(faults.values())
    cold |= {name for name in bucket.objects if name.endswith((".entries", "/owner"))}
    cluster.run("backup", "--to", bucket.url + "/")
    assert "in cold storage" in comove("archive", "verify", "--from", bucket.url).stdout


def test_keys_are_renewed_and_each_place_has_its_own_keys_and_region(
        cluster: LocalCluster, bucket: Bucket, keys: Path) -> None:
    wanted = {"archive": ("first", "eu-west-1"), "backup": ("other", "ap-east-1")}

    def refuse(request: Request) -> Refusal | None:
        key, region = wanted[request.path.split("/")[2]]
        if request.signed()[2] != region:
            return 400, {"Code": "AuthorizationHeaderMalformed", "Region": region}
        if request.signed()[0] != key:
            return 400, {"Code": "ExpiredToken", "Message": "The token has expired."}
        return None

    def complaints() -> str:
        return " ".join(node.get("detail", "") for node in cluster.nodes("gateway"))

    bucket.refuse = refuse
    cluster.run("archive", "set", "--to", f"{bucket.url}/archive", "--every", 1)
    wait_for(lambda: "/bucket/archive/main/newest" in bucket.objects)
    wanted["archive"] = "second", "eu-west-1"
    wait_for(lambda: "The token has expired." in complaints())
    write_keys(keys, {"default": "second", f"{bucket.url}/backup": "other"})
    cluster.run("backup", "--to", f"{bucket.url}/backup")
    comove("archive", "verify", "--from", f"{bucket.url}/backup")


def test_a_redirect_names_the_address_and_the_environment_gives_the_region(
        bucket: Bucket, keys: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    regions: list[str] = []

    def refuse(request: Request) -> Refusal:
        regions.append(request.signed()[2])
        return 301, {"Code": "PermanentRedirect", "Endpoint": "elsewhere.invalid"}

    bucket.refuse = refuse
    monkeypatch.setenv("AWS_REGION", "eu-north-1")
    done = comove("archive", "verify", "--from", bucket.url, check=False)
    assert done.returncode == 1 and "give the address elsewhere.invalid" in done.stderr
    assert regions == ["eu-north-1"]


@pytest.mark.skipif(not shutil.which("micromamba"), reason="MinIO comes from conda-forge")
def test_a_versioned_bucket_keeps_nothing_that_is_replaced_or_has_expired(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in KEYS.items():
        monkeypatch.setenv(name, value)
    with Minio(tmp_path / "s3") as store, LocalCluster(tmp_path / "cluster", *FLAGS) as cluster:
        store.keep_versions()
        cluster.run("archive", "set", "--to", store.url, "--every", 1, "--local-hours", 0,
                    "--days", 1 / 86400)
        first = wait_for(lambda: sorted(n for n in store.versions() if n.endswith(".entries")))[0]
        cluster.spawn(*MARKET, "--line", "live")
        wait_for(lambda: first not in store.versions(), seconds=120)
        with frozen(cluster.nodes("gateway")):
            counts = Counter(store.versions())
        # One object may be in the middle of being replaced.
        assert counts["main/restore-0"] >= 1 and counts.total() <= len(counts) + 1
