import contextlib
import ctypes
import os
import subprocess

import pytest

CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def own_network():
    """Gives this thread, and all that it starts, a loopback of its own to cut or slow."""
    if os.geteuid() != 0:
        pytest.skip("a network namespace needs root")
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as shared:
        assert libc.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
        try:
            subprocess.run("ip link set lo up".split(), check=True)
            yield
        finally:
            assert libc.setns(shared.fileno(), CLONE_NEWNET) == 0


@contextlib.contextmanager
def dropping(match):
    """Within `own_network`, silently drops the packets that match an nftables expression."""
    chain = f"chain output {{ type filter hook output priority 0; {match} drop; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\n{chain}\n}}\n", text=True,
                   check=True)
    try:
        yield
    finally:
        subprocess.run("nft delete table ip cut".split(), check=True)
