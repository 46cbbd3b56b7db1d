"""An output appears whole or not at all, and never in its input's place."""

import gzip
import os
import subprocess

import pytest

from support import BINARY, comove, wait_for
from support.vendor_files import START, save, text

ROWS = [f"{START + n},{symbol},{100 + n % 3}" for n in range(40) for symbol in "AB"]
TABLE = text("ts,symbol,price", ROWS)


@pytest.mark.parametrize("command", [
    ["read"], ["describe"], ["export", "correlations", "--version", START + 35, "--window", 20]])
def test_no_command_replaces_its_input(command, tmp_path):
    file = save(tmp_path, {"day.csv": TABLE})
    (link := tmp_path / "link.csv").symlink_to(file)
    before = file.read_bytes()
    for out in file, link:
        done = comove(*command, file, "--out", out, check=False)
        assert done.returncode == 1 and "would replace the input" in done.stderr
    assert file.read_bytes() == before


def test_a_file_of_the_folder_that_is_read_is_not_replaced(tmp_path):
    days = save(tmp_path / "days", {"a.csv": TABLE, "b.csv": TABLE.replace(",A,", ",C,")})
    done = comove("read", days, "--out", days / "a.csv", check=False)
    assert done.returncode == 1 and "would replace the input" in done.stderr


@pytest.mark.parametrize("name", ["out.csv", "out.csv.gz", "out.parquet"])
def test_a_failure_leaves_the_earlier_output(name, tmp_path):
    bad = save(tmp_path, {"bad.csv": text("ts,symbol,price", ROWS + ROWS[:1])})
    (out := tmp_path / name).write_text("earlier")
    for command in (["read", bad, "--in-order"],
                    ["export", "quotes", "--cluster", tmp_path / "absent.toml"]):
        assert comove(*command, "--out", out, check=False).returncode == 1
        assert out.read_bytes() == b"earlier"
    assert sorted(os.listdir(tmp_path)) == ["bad.csv", name]


def test_an_interrupt_leaves_nothing(tmp_path):
    with subprocess.Popen([BINARY, "read", "-", "--in-order", "--out", tmp_path / "out.csv"],
                          stdin=subprocess.PIPE) as reader:
        wait_for(lambda: os.listdir(tmp_path))
        reader.terminate()
        reader.wait()
    assert not os.listdir(tmp_path)


def test_links_permissions_and_devices_stay_as_they_are(tmp_path):
    file = save(tmp_path, {"day.csv": TABLE})
    wanted = comove("read", file).stdout
    (kept := tmp_path / "kept.csv").touch(0o600)
    (link := tmp_path / "link.csv").symlink_to("kept.csv")
    comove("read", file, "--out", link)
    assert link.is_symlink() and kept.read_text() == wanted and kept.stat().st_mode & 0o777 == 0o600
    with kept.open("w+") as output:
        subprocess.run([BINARY, "read", file, "--out", "/dev/stdout"], stdout=output, check=True)
        assert output.read() == wanted


def test_a_name_is_never_given_another_kind_of_content(tmp_path):
    file = save(tmp_path, {"day.csv": TABLE})
    for name in "x.zip", "x.csv.bz2", "x.xlsx", "x.parquet.gz":
        done = comove("read", file, "--out", tmp_path / name, check=False)
        assert done.returncode == 1 and "end it in .csv" in done.stderr
    comove("read", file, "--out", tmp_path / "X.CSV.GZ")
    assert gzip.decompress((tmp_path / "X.CSV.GZ").read_bytes()).startswith(b"ts,")
