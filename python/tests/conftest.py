"""The tests use the package as pip installs it."""

import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from support import BINARY
from support.fetched import fetched
from support.planned import PlannedCluster
from support.python_client import install_python_client


def pytest_configure(config):
    work = Path(tempfile.mkdtemp(prefix="comove-python-"))
    config.add_cleanup(lambda: shutil.rmtree(work))
    site = str(install_python_client(work))
    sys.path.insert(0, site)
    os.environ["PYTHONPATH"] = site
    os.environ["PATH"] = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"


@pytest.fixture
def secured(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def arrow_python():
    """A Python with current pandas and pyarrow."""
    return str(fetched("pandas") / "python")
