import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def install_python_client(work, root=ROOT):
    """Installs the package with pip, from a copy in the folder `work`. Returns where it now is."""
    leftovers = shutil.ignore_patterns("build", "*_pb2.*", "*.egg-info")
    for folder in ("python", "proto"):
        shutil.copytree(root / folder, work / folder, ignore=leftovers)
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps"]
    subprocess.run(
        [*pip, "--no-build-isolation", "--target", work / "site", work / "python"],
        check=True,
        capture_output=True,
    )
    return work / "site"
