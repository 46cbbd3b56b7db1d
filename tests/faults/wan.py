"""The way between zones: a process that takes each packet from its sender and holds it back.

Each machine reaches those of other zones through a TUN device, so TCP sees the whole delay.
"""

import contextlib
import fcntl
import heapq
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import sys
import time

NEAR_S, FAR_S = 0.0015, 0.035  # One way.
MTU = 9000
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
DESTINATION = slice(16, 20)  # In an IPv4 header.


class Wan:
    def __init__(self, machines):
        ends = [(self._plug_in(each, machines), each.host, each.zone) for each in machines]
        devices = [device for device, _, _ in ends]
        self._process = subprocess.Popen([sys.executable, __file__, json.dumps(ends)],
                                         stdin=subprocess.PIPE, pass_fds=devices, bufsize=0)
        for device in devices:
            os.close(device)

    @staticmethod
    def _plug_in(machine, machines):
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_HEADER))
        subprocess.run(["ip", "link", "set", "wan", "netns", machine.space], check=True)
        routes = "".join(f"route add {other.host} dev wan src {machine.host}\n"
                         for other in machines if other.zone != machine.zone)
        subprocess.run(["ip", "-n", machine.space, "-batch", "-"], check=True, text=True,
                       input=f"link set wan mtu {MTU} txqueuelen 10000 up\n{routes}")
        return device

    @contextlib.contextmanager
    def far(self, zone):
        self._process.stdin.write(f"{zone}\n".encode())
        try:
            yield
        finally:
            self._process.stdin.write(b"-\n")


def carry(ends):
    """Each line of standard input names the zone that is far from now on."""
    zone_of = {device: zone for device, _, zone in ends}
    device_of = {socket.inet_aton(host): device for device, host, _ in ends}
    far, held, numbers = "", [], itertools.count()
    while True:
        wait_s = max(0, held[0][0] - time.monotonic()) if held else None
        for source in select.select([0, *zone_of], [], [], wait_s)[0]:
            packet = os.read(source, MTU)
            if source == 0:
                if not packet:
                    return
                far = packet.decode().split()[-1]
            elif sink := device_of.get(packet[DESTINATION]):
                delay_s = FAR_S if far in (zone_of[source], zone_of[sink]) else NEAR_S
                heapq.heappush(held, (time.monotonic() + delay_s, next(numbers), sink, packet))
        while held and held[0][0] <= time.monotonic():
            os.write(*heapq.heappop(held)[2:])


if __name__ == "__main__":
    os.nice(-20)  # A network does not slow down while a zone's processes start.
    carry(json.loads(sys.argv[1]))
