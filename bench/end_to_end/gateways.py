"""Times gateways alone, under a large firm's results of list views and its trades.

    python3 bench/end_to_end/gateways.py --views 4000 --books 20000 --trades 5000

Other flags go to bench_gateways. It prints one line of JSON: the time from a result's proposal to
its followers, that of a trade and of a quote's receipt, and each gateway's processor ms, messages
and bytes in a second, the leader's first.
"""

import argparse
import contextlib
import json
import re
import signal
import ssl
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from commands import BINARY, Comove, Json, running


COUNTERS = "sent_messages", "received_messages", "sent_bytes"


def processor_ms(pid: int) -> Json:
    """Of its loop, and of all its threads."""
    used = {int(task.name): int((task / "schedstat").read_text().split()[0]) / 1e6
            for task in Path(f"/proc/{pid}/task").iterdir()}
    return {"loop_ms": used[pid], "process_ms": sum(used.values())}


def counters_of(node: Json, cluster: Path) -> Json:
    credentials = tomllib.loads(cluster.read_text()).get("credentials")
    request = urllib.request.Request(
        f"http{'s' if credentials else ''}://{node['host']}:{node['metrics_port']}/metrics")
    tls = None
    if credentials:
        token = (cluster.parent / credentials["view_token"]).read_text().strip()
        request.add_header("Authorization", f"Bearer {token}")
        tls = ssl.create_default_context(cafile=cluster.parent / credentials["authority"])
    with urllib.request.urlopen(request, context=tls) as page:
        figures = dict(re.findall(r"^comove_(\w+)_total\S* (\S+)", page.read().decode(), re.M))
    return {name: float(figures[name]) for name in COUNTERS}


def gateways_of(comove: Comove) -> list[Json]:
    run = subprocess.run(comove.command("status", "--json"), capture_output=True)
    nodes = [json.loads(line) for line in run.stdout.splitlines()]
    return [node for node in nodes if node["name"].startswith("gateway")]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=BINARY)
    add("--load", type=Path, default=BINARY.parent / "bench_gateways")
    add("--plan", default="--gateways 5 --secure", help="further flags for `comove plan`")
    add("--gen", default="--instruments 1000 --rate 20000", help="flags for the generator")
    add("--seconds", type=int, default=15)
    add("--perf", type=Path, help="a file for a profile of the gateways")
    options, rest = parser.parse_known_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        comove = Comove(options.binary, folder / "cluster.toml")
        (folder / "hosts").write_text("127.0.0.1 16 60\n")
        plan = [options.binary, "plan", "--hosts", folder / "hosts", "--out", comove.cluster]
        subprocess.run([*plan, *options.plan.split()], check=True, stdout=subprocess.DEVNULL)
        pids = {}
        for name in (node["name"] for node in gateways_of(comove)):
            command = comove.command("node", "--name", name, "--data", folder / name)
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            pids[name] = process.pid
        comove.run("gateways", "found", "--wait", 60)
        gen = stack.enter_context(running(comove.command("gen", "--json", *options.gen.split())))
        flags = ["--cluster", str(comove.cluster), "--seconds", str(options.seconds), *rest]
        load = stack.enter_context(running([str(options.load), *flags]))
        assert load.stdout and load.stdout.readline(), "the load did not start"
        if options.perf:
            perf = f"perf record -q -e cpu-clock -F 5000 -k realtime -o {options.perf} -p"
            stack.enter_context(running([*perf.split(), ",".join(map(str, pids.values()))]))
        nodes = gateways_of(comove)

        def read() -> dict[str, Json]:
            return {it["name"]: processor_ms(pids[it["name"]]) | counters_of(it, comove.cluster)
                    for it in nodes}

        before = read()
        time.sleep(options.seconds)
        after = read()
        report = json.loads(load.stdout.readline())
        names = [it["name"] for it in sorted(gateways_of(comove), key=lambda it: not it["leader"])]
        gen.send_signal(signal.SIGINT)
        report["feed"] = json.loads(gen.communicate()[0])
    for key in after[names[0]]:
        report[key] = [round((after[n][key] - before[n][key]) / options.seconds) for n in names]
    print(json.dumps(report | {"leader_pid": pids[names[0]]}))


if __name__ == "__main__":
    main()
