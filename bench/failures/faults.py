"""The faults that a machine inflicts on itself. They touch only the cluster's own TCP ports."""

import contextlib
import re
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass

from share import Share

TABLE = "comove_failures"

Strike = Callable[[], None]


@dataclass(frozen=True)
class Connection:
    own_port: int
    peer: str
    peer_port: int
    bytes: int


@contextlib.contextmanager
def dropping(share: Share, inward: str | None, outward: str | None) -> Iterator[Strike]:
    """Drops the packets that match. nft is started ahead, so that the strike is on time."""
    chains = ""
    for hook, match, device in (("input", inward, "iif"), ("output", outward, "oif")):
        chains += f"chain {hook} {{ type filter hook {hook} priority 0;\n"
        for port in ("sport", "dport") if match is not None else ():
            chains += f"{device} != lo tcp {port} {share.ports} {match} drop\n"
        chains += "}\n"
    nft = subprocess.Popen(["nft", "-f", "-"], stdin=subprocess.PIPE, text=True)

    def strike() -> None:
        nft.communicate(f"table ip {TABLE} {{\n{chains}}}\n")
        if nft.returncode != 0:
            raise RuntimeError("nft refused the rules")

    try:
        yield strike
    finally:
        subprocess.run(["nft", "delete", "table", "ip", TABLE], check=True)


@contextlib.contextmanager
def killed(share: Share, _: int) -> Iterator[Strike]:
    processes = share.processes()
    yield lambda: share.signal(processes, signal.SIGKILL)
    share.start()


@contextlib.contextmanager
def unpowered(share: Share, turn: int) -> Iterator[Strike]:
    """Peers hear nothing, and the programs start again. Unsynced writes survive, though."""
    with killed(share, turn) as kill, dropping(share, "", "") as cut:

        def strike() -> None:
            cut()
            kill()

        yield strike


@contextlib.contextmanager
def paused(share: Share, _: int) -> Iterator[Strike]:
    processes = share.processes()
    yield lambda: share.signal(processes, signal.SIGSTOP)
    share.signal(processes, signal.SIGCONT)


def from_clients(share: Share, _: int) -> AbstractContextManager[Strike]:
    others = f"!= {{ {', '.join(share.addresses)} }}"
    return dropping(share, f"ip saddr {others}", f"ip daddr {others}")


def connections() -> list[Connection]:
    """This machine's, the busiest first."""
    text = subprocess.check_output(["ss", "-4HOtin", "state", "established"], text=True)
    found = []
    for line in text.splitlines():
        (own, own_port), (peer, peer_port) = (end.split(":") for end in line.split()[2:4])
        carried = sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
        if own != peer:
            found.append(Connection(int(own_port), peer, int(peer_port), carried))
    return sorted(found, key=lambda connection: -connection.bytes)


def stalled(share: Share, one: Connection) -> AbstractContextManager[Strike]:
    inward = f"ip saddr {one.peer} tcp sport {one.peer_port} tcp dport {one.own_port}"
    outward = f"ip daddr {one.peer} tcp dport {one.peer_port} tcp sport {one.own_port}"
    return dropping(share, inward, outward)


def stalled_client(share: Share, ports: set[int]) -> AbstractContextManager[Strike]:
    """The busiest connection from outside the cluster to one of `ports`, if there is one."""
    for one in connections():
        if one.peer not in share.addresses and one.own_port in ports:
            return stalled(share, one)
    return dropping(share, None, None)


def stalled_node(share: Share, turn: int) -> AbstractContextManager[Strike]:
    """Each of the 20 busiest connections to other machines, in turn."""
    between = [one for one in connections() if one.peer in share.addresses][:20]
    return stalled(share, between[turn % len(between)])


FAULTS: dict[str, Callable[[Share, int], AbstractContextManager[Strike]]] = {
    "killed": killed,
    "unpowered": unpowered,
    "paused": paused,
    "cut": lambda share, _: dropping(share, "", ""),
    "deaf": lambda share, _: dropping(share, "", None),
    "unheard": lambda share, _: dropping(share, None, ""),
    "from-clients": from_clients,
    "producer": lambda share, _: stalled_client(share, share.own_ports("gateway")),
    "node": stalled_node,
    "screen": lambda share, _: stalled_client(share, share.own_ports("publisher")),
}
