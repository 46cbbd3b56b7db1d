"""The tests of frames again, with current pandas and pyarrow in place of Debian's pandas."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("file", ["arrow_frames.py", "test_frames.py", "test_prices.py"])
def test_frames_work_with_current_pandas(arrow_python, file, tmp_path):
    # That Python has no means to install the package, and finds this one's through PYTHONPATH.
    flags = "--noconftest", "-p", "no:cacheprovider", "--basetemp", tmp_path / "inner"
    own_fixtures = "not secured and not _parquet_example and not as_parquet and not parquet_file"
    command = [arrow_python, "-m", "pytest", *flags, "-k", own_fixtures]
    subprocess.run([*command, Path(__file__).with_name(file)], check=True, timeout=900)
