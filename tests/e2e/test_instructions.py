"""The program has no instruction that Highway fails to look for before it picks vector code."""

import re
import subprocess

from support import BINARY


def test_sums_of_products_need_no_avx_vnni():
    listing = subprocess.check_output(["objdump", "--disassemble", "--no-show-raw-insn", BINARY])
    assert set(re.findall(rb"\t(\{vex\} )?vpdp[bw]", listing)) == {b""}
