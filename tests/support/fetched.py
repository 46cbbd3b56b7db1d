"""Programs that scripts/fetch installs from conda-forge."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def fetched(name):
    """The folder that has them."""
    if shutil.which("micromamba") is None:
        pytest.skip(f"{name} comes from conda-forge, which needs micromamba")
    return Path(subprocess.check_output([ROOT / "scripts/fetch", name], text=True).strip())
