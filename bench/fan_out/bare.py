"""Times the network alone: as each second begins, one write to every connection, and nothing else.

Usage: bare.py send PORT BYTES...          on each publisher's machine; the sizes take turns
       bare.py receive PORT CONNECTIONS SECONDS HOST...   on each machine of screens

No publisher can beat these times. They are only as good as the machines' clocks agree.
"""

import contextlib
import select
import socket
import sys
import threading
import time
from collections import defaultdict

WARM_UP_S = 3
END = b"\n"


def send(port: int, sizes: list[int]) -> None:
    listener = socket.create_server(("", port), backlog=4096)
    screens: list[socket.socket] = []

    def accept() -> None:
        while True:
            screens.append(listener.accept()[0])
            screens[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    threading.Thread(target=accept, daemon=True).start()
    while True:
        second = int(time.time()) + 1
        size = sizes[second % len(sizes)]
        message = f" {second} {size}".encode().rjust(size - 1) + END
        time.sleep(max(0, second - time.time()))
        for screen in list(screens):
            try:
                screen.sendall(message)
            except OSError:
                screens.remove(screen)


def receive(port: int, connections: int, seconds: int, hosts: list[str]) -> None:
    poll, sockets = select.epoll(), {}
    for number in range(connections):
        screen = socket.create_connection((hosts[number % len(hosts)], port))
        sockets[screen.fileno()] = screen
        poll.register(screen, select.EPOLLIN)
    start = time.time() + WARM_UP_S
    times_ms = defaultdict(list)
    while time.time() < start + seconds:
        for descriptor, _ in poll.poll(1):
            data = sockets[descriptor].recv(1 << 16)
            if data.endswith(END) and (now := time.time()) > start:
                with contextlib.suppress(ValueError):  # Two reads can split the last bytes.
                    second, size = map(int, data[-24:].split())
                    times_ms[size].append(1000 * (now - second))
    for size, times in sorted(times_ms.items()):
        times.sort()
        p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
        print(f"{size} bytes: p50 {p50:.1f} ms, p99 {p99:.1f} ms")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["send", port, *sizes]:
            send(int(port), list(map(int, sizes)))
        case ["receive", port, connections, seconds, *hosts]:
            receive(int(port), int(connections), int(seconds), hosts)
        case _:
            sys.exit(__doc__)
