"""The tests use the package as pip installs it."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.planned import PlannedCluster

ROOT = Path(__file__).parents[2]


def pytest_configure(config):
    work = Path(tempfile.mkdtemp(prefix="comove-python-"))
    config.add_cleanup(lambda: shutil.rmtree(work))
    leftovers = shutil.ignore_patterns("build", "*_pb2.*", "*.egg-info")
    for folder in ("python", "proto"):
        shutil.copytree(ROOT / folder, work / folder, ignore=leftovers)
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps"]
    subprocess.run(
        [*pip, "--no-build-isolation", "--target", work / "site", work / "python"],
        check=True,
        capture_output=True,
    )
    sys.path.insert(0, str(work / "site"))
    os.environ["PYTHONPATH"] = str(work / "site")


@pytest.fixture
def secured(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        yield cluster
