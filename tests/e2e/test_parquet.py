import subprocess
from pathlib import Path

from support.fetched import fetched


def test_parquet_against_pyarrow(tmp_path):
    cases = Path(__file__).with_name("parquet_cases.py")
    done = subprocess.run([fetched("pandas") / "python", "-m", "pytest", "-q", cases,
                           "--noconftest", "--basetemp", tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
