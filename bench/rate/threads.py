"""What a process's threads have used, from /proc."""

import contextlib
from pathlib import Path

Sample = dict[int, tuple[str, int]]
"""The name of each thread, and the nanoseconds for which it has run."""


def sample_threads(pid: int) -> Sample:
    sample = {}
    for task in Path("/proc", str(pid), "task").iterdir():
        with contextlib.suppress(OSError):
            name = "loop" if int(task.name) == pid else (task / "comm").read_text().strip()
            sample[int(task.name)] = name, int((task / "schedstat").read_text().split()[0])
    return sample


def cost_of_threads(before: Sample, after: Sample, quotes: int) -> dict[str, float]:
    """Nanoseconds a quote by name, of all threads that share it. Idle ones are left out."""
    costs: dict[str, float] = {}
    for thread, (name, spent) in after.items():
        costs[name] = costs.get(name, 0) + (spent - before.get(thread, (name, 0))[1]) / quotes
    return {name: round(cost, 1) for name, cost in costs.items() if cost >= 0.5}


def peak_memory_mb(pid: int) -> int:
    status = Path("/proc", str(pid), "status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10
