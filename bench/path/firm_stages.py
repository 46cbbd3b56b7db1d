"""Prints bench_floor's stages for a planned cluster and the machines that play its screens.

    bench_floor --host HOST --start T --versions 60 --folder DIR \\
        $(python3 bench/path/firm_stages.py CLUSTER INSTRUMENTS VIEWS SCREENS PRODUCER PLAYER...)

The path is that of jobs.result_path, with two differences. The entry has every view's result, and
the publishers are on their own machines. Each writes one copy to each screen of its players.
"""

import sys
import tomllib
from pathlib import Path

from jobs import STEP_BYTES_PER_INSTRUMENT

PACKED_BYTES, SENT_BYTES = 200, 1200
"""Of a list view's result in the prototype."""


def stages(cluster: Path, instruments: int, views: int, screens: int, producer: str,
           players: list[str]) -> list[str]:
    hosts: dict[str, list[str]] = {}
    for table in tomllib.loads(cluster.read_text())["nodes"]:
        hosts.setdefault(table["role"], []).extend(table["hosts"] * table.get("per_host", 1))
    leader, *followers = hosts["gateway"][:3]
    entry = instruments * STEP_BYTES_PER_INSTRUMENT + views * PACKED_BYTES
    path = [f"producer,{producer},64,0,seal", f"seal,{leader},{entry},0,sync0+sync1"]
    for i, host in enumerate(followers):
        readers = "+".join(f"read{k}" for k in range(i, len(hosts["publisher"]), 2))
        path.append(f"sync{i},{host},{entry},1,{readers}")
    for k, host in enumerate(hosts["publisher"]):
        own = range(k, len(players), len(hosts["publisher"]))
        path.append(f"read{k},{host},64,0," + "+".join(f"write{n}" for n in own))
        for n in own:
            path.append(f"write{n},{host},{SENT_BYTES},0,screens{n}*{screens // len(players)}")
            path.append(f"screens{n},{players[n]},0,0,")
    return path


if __name__ == "__main__":
    instruments, views, screens = map(int, sys.argv[2:5])
    print(*stages(Path(sys.argv[1]), instruments, views, screens, sys.argv[5], sys.argv[6:]))
