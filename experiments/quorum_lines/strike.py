"""Runs one replica, strikes it around closes in its turn, and reports what it used.

    strike.py --fault pause --turn 0 --start SECOND --seconds 90 -- quorum_lines ... replica ...

Run it on each of the three machines, with turns 0, 1 and 2 and clocks that agree. Cuts need root,
and drop only TCP packets of the ports given.
"""
import argparse
import os
import random
import signal
import subprocess
import time
from pathlib import Path

FIRST_STRIKE_S = 5
PERIOD_S = 4
FAULT_S = 1.2
CUTS = {"cut": ["input", "output"], "deaf": ["input"], "mute": ["output"],
        "clients": ["input", "output"]}


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut_rules(fault: str, ports: str, client: str) -> str:
    chains = []
    for hook in CUTS[fault]:
        peer = f"ip {'saddr' if hook == 'input' else 'daddr'} {client}" * (fault == "clients")
        chains.append(f"chain {hook} {{ type filter hook {hook} priority 0;\n"
                      f"{peer} tcp sport {ports} drop\n{peer} tcp dport {ports} drop\n}}\n")
    return f"table ip strike {{\n{''.join(chains)}}}\n"


def usage(pid: int, interface: str) -> dict[str, float]:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    network = Path("/sys/class/net", interface, "statistics")
    return {"cores": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
            "MB/s written": int(io["write_bytes"]) / 1e6,
            "MB/s in": int((network / "rx_bytes").read_text()) / 1e6,
            "MB/s out": int((network / "tx_bytes").read_text()) / 1e6}


def measure(pid: int, options: argparse.Namespace) -> None:
    sleep_until(options.start + FIRST_STRIKE_S)
    before = usage(pid, options.interface)
    seconds = options.seconds - FIRST_STRIKE_S - 1
    time.sleep(seconds)
    for name, amount in usage(pid, options.interface).items():
        print(f"{(amount - before[name]) / seconds:.2f} {name}", end="; ")
    print(flush=True)


def strike(process: subprocess.Popen[bytes],
           options: argparse.Namespace) -> subprocess.Popen[bytes]:
    if options.fault == "kill":
        process.kill()
    elif options.fault == "pause":
        process.send_signal(signal.SIGSTOP)
    else:
        nft(cut_rules(options.fault, options.ports, options.client))
    print(f"struck at {time.time() - options.start:.3f}", flush=True)
    time.sleep(FAULT_S)
    if options.fault == "kill":
        process.wait()
        return subprocess.Popen(options.command)
    if options.fault == "pause":
        process.send_signal(signal.SIGCONT)
    else:
        nft("delete table ip strike\n")
    return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", choices=["none", "kill", "pause", *CUTS], default="none")
    parser.add_argument("--turn", type=int, default=0)
    parser.add_argument("--start", type=int, required=True)
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--interface", default="lo")
    parser.add_argument("--ports", default="7500-7599")
    parser.add_argument("--client", help="the address of the load's machine")
    parser.add_argument("--wait", action="store_true", help="the command ends by itself")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    process = subprocess.Popen(options.command)
    try:
        if options.fault == "none":
            measure(process.pid, options)
        else:
            for close in range(FIRST_STRIKE_S, options.seconds - 2, PERIOD_S)[options.turn::3]:
                sleep_until(options.start + close + random.uniform(-0.03, 0.02))
                process = strike(process, options)
        if options.wait:
            process.wait()
        sleep_until(options.start + options.seconds + 3)
    finally:
        process.kill()


if __name__ == "__main__":
    main()
