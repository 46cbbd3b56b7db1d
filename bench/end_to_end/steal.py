"""Makes processes slow but alive, as a crowded host does.

    python3 bench/end_to_end/steal.py SECONDS PID...

They are stopped together for 2 to 20 ms at a time, for a quarter of the time.
"""

import os
import random
import signal
import sys
import time

STOP_S = 0.002, 0.020
SHARE = 0.25


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def steal(pids: list[int], seconds: float) -> None:
    until = time.monotonic() + seconds
    mean_run_s = sum(STOP_S) / 2 * (1 - SHARE) / SHARE
    while time.monotonic() < until:
        time.sleep(random.expovariate(1 / mean_run_s))
        try:
            send(pids, signal.SIGSTOP)
            time.sleep(random.uniform(*STOP_S))
        finally:
            send(pids, signal.SIGCONT)


if __name__ == "__main__":
    steal([int(pid) for pid in sys.argv[2:]], float(sys.argv[1]))
