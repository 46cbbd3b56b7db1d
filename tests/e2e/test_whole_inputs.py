"""Every byte and member of an input is read, counted as skipped, or refused."""

import bz2
import gzip
import io
import lzma
import os
import random
import struct
import subprocess
import tarfile
import zlib

import pytest

from support import BINARY, comove
from support.vendor_files import START

HEADINGS = b"ts,symbol,bid,ask\n"


def rows(first, end, symbol="A"):
    return "".join(f"{START + n},{symbol},{100 + n % 7},{101 + n % 7}\n"
                   for n in range(first, end)).encode()


def table(symbol):
    return HEADINGS + rows(0, 100, symbol)


def quotes(path):
    return comove("read", path).stdout.count("\n") - 1


def tar_of(*symbols):
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w", format=tarfile.USTAR_FORMAT) as tar:
        for symbol in symbols:
            entry = tarfile.TarInfo(f"{symbol}.csv")
            entry.size = len(table(symbol))
            tar.addfile(entry, io.BytesIO(table(symbol)))
    return out.getvalue()


def lz4(data):
    """A frame with no checksum of its contents, and at most one block, which is stored."""
    block = struct.pack("<I", len(data) | 1 << 31) + data if data else b""
    return b"\x04\x22\x4d\x18\x60\x40\x82" + block + b"\0\0\0\0"


def spoil(data, at=0):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "in" / "A.csv").write_bytes(table("A"))
    return tmp_path / "in"


def test_a_linked_folder_is_read_once(folder, tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "store" / "B.csv").write_bytes(table("B"))
    (folder / "more").symlink_to(tmp_path / "store")
    assert quotes(folder) == 200
    (folder / "same").symlink_to(tmp_path / "store")
    (tmp_path / "store" / "loop").symlink_to(folder)
    assert quotes(folder) == 200
    assert "skipped 2 files" in comove("read", folder).stderr


@pytest.mark.parametrize("name, make", [
    ("B.csv", lambda path: path.symlink_to("nowhere")),
    ("B.csv", os.mkfifo),
    ("B.csv.gz", lambda path: path.write_bytes(b"")),
    ("B.csv.gz", lambda path: path.write_bytes(gzip.compress(b""))),
    (".SPX.csv", lambda path: path.write_bytes(table(".SPX"))),
    ("B.csv", lambda path: path.write_bytes(bytes(4096) + table("B"))),
])
def test_a_member_that_gives_no_quotes_is_named(folder, name, make):
    make(folder / name)
    assert name in comove("read", folder, check=False).stderr


def test_a_link_in_a_tar_is_named(folder, tmp_path):
    os.link(folder / "A.csv", folder / "B.csv")
    with tarfile.open(tmp_path / "in.tar", "w") as tar:
        tar.add(folder, "in")
    assert "in/B.csv: is a link" in comove("read", tmp_path / "in.tar").stderr


FIRST, REST = HEADINGS + rows(0, 100), rows(100, 300)
WHOLE = {
    "bzip2": bz2.compress(FIRST) + bz2.compress(REST),
    "padded bzip2": bz2.compress(FIRST + REST) + bytes(300_000),
    "lz4": lz4(FIRST) + lz4(REST),
    "xz": lzma.compress(FIRST) + lzma.compress(REST),
    "tar": tar_of("A") + tar_of("B", "C"),
    "tar.gz": gzip.compress(tar_of("A")) + gzip.compress(tar_of("B", "C")),
    "tar.bz2": bz2.compress(tar_of("A")) + bz2.compress(tar_of("B", "C")),
}
BROKEN = {
    "bzip2 with a bad start": bz2.compress(FIRST) + spoil(bz2.compress(REST)),
    "bzip2 cut at a start": bz2.compress(FIRST) + bz2.compress(REST)[:10],
    "the same inside gzip": gzip.compress(bz2.compress(FIRST) + bz2.compress(REST)[:10]),
    "lz4 with a bad start": lz4(FIRST) + spoil(lz4(REST)),
    "xz with a bad start": lzma.compress(FIRST) + spoil(lzma.compress(REST)),
    "tar.bz2 with a bad start": bz2.compress(tar_of("A")) + spoil(bz2.compress(tar_of("B"))),
    "tar with a bad header": spoil(tar_of("A", "B", "C"), tar_of("A", "B").index(b"B.csv")),
}


def read_both_ways(tmp_path, data):
    (tmp_path / "q").write_bytes(data)
    return [subprocess.run([BINARY, "read", name], input=data * (name == "-"), capture_output=True)
            for name in (tmp_path / "q", "-")]


@pytest.mark.parametrize("case", WHOLE)
def test_all_the_parts_of_a_file_are_read(tmp_path, case):
    for done in read_both_ways(tmp_path, WHOLE[case]):
        assert (done.returncode, done.stdout.count(b"\n")) == (0, 301), done.stderr


@pytest.mark.parametrize("case", BROKEN)
def test_a_part_that_cannot_be_read_is_refused(tmp_path, case):
    for done in read_both_ways(tmp_path, BROKEN[case]):
        assert (done.returncode, done.stdout) == (1, b"")


def test_an_empty_part_is_not_taken_for_the_end(tmp_path):
    for done in read_both_ways(tmp_path, lz4(FIRST) + lz4(b"") + lz4(REST)):
        assert done.stdout.count(b"\n") == 301 or b"unpack it first" in done.stderr


def gzip_member(data, name, has_header_sum):
    head = b"\x1f\x8b\x08" + bytes([8 | 2 * has_header_sum]) + b"\0\0\0\0\0\3" + name + b"\0"
    head += struct.pack("<H", zlib.crc32(head) & 0xFFFF) * has_header_sum
    packer = zlib.compressobj(6, zlib.DEFLATED, -15)
    return (head + packer.compress(data) + packer.flush()
            + struct.pack("<II", zlib.crc32(data), len(data)))


@pytest.mark.parametrize("before_end", range(1, 14, 3))
def test_a_gzip_header_may_lie_across_two_blocks(tmp_path, before_end):
    name = b"n" * ((256 << 10) - before_end - len(gzip_member(FIRST, b"", False)))
    (tmp_path / "q").write_bytes(gzip_member(FIRST, name, False) + gzip_member(REST, b"r", True))
    assert quotes(tmp_path / "q") == 300


@pytest.fixture
def generated(tmp_path):
    comove("gen", "--profile", "small", "--rate", 200, "--history", 0, "--seconds", 20,
           "--start", START, "--out", tmp_path / "q.csv.zst")
    return tmp_path / "q.csv.zst"


def test_zstd_may_start_with_any_frame_to_skip(generated):
    data, right = generated.read_bytes(), quotes(generated)
    generated.write_bytes(b"\x5e\x2a\x4d\x18\4\0\0\0note" + data)
    assert quotes(generated) == right


def test_a_damaged_zst_file_of_the_generator_gives_no_other_quotes(generated):
    data, right = generated.read_bytes(), comove("read", generated).stdout
    for at in random.Random(1).sample(range(len(data)), 40):
        generated.write_bytes(spoil(data, at))
        done = subprocess.run([BINARY, "read", generated], capture_output=True)
        assert done.returncode == 1 or done.stdout.decode() == right
