"""Generates the protocol's modules before a build from a checkout. An sdist has them already."""

import shutil
import subprocess
from pathlib import Path

from setuptools import setup

HERE = Path(__file__).resolve().parent
SCHEMAS = HERE.parent / "proto"

if (SCHEMAS / "comove").is_dir():
    if shutil.which("protoc") is None:
        raise SystemExit("Building from a checkout needs protoc: apt install protobuf-compiler")
    outputs = [f"--{kind}_out={HERE / 'src'}" for kind in ("python", "pyi")]
    schemas = [str(path) for path in SCHEMAS.glob("comove/*.proto")]
    subprocess.run(["protoc", f"-I{SCHEMAS}", *outputs, *schemas], check=True)

setup()
