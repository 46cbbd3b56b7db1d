"""Judges that have just started raise the events that running ones would."""

import json
import os
import signal

from support import LocalCluster, wait_for
from support.made_market import START, link, names_of, noise, prices_of, write_quotes

BLOCKS, RESTART, STEPS = 10, 240, 400


def formed_over_a_restart(folder, prices):
    flags = ["--searchers", 1, "--window", 60, "--min-moves", 10, "--threshold", 0.6]
    with LocalCluster(folder / "cluster", *flags) as cluster:
        cluster.run("views", "create", "all", "--symbols", ",".join(names_of(10 * BLOCKS)))
        cluster.run("feed", write_quotes(folder / "first.csv", prices.iloc[:RESTART]))
        old = {judge["pid"] for judge in cluster.nodes("judge")}
        for pid in old:
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: all(j.get("pid") not in {None, *old} for j in cluster.nodes("judge")))
        cluster.run("feed", write_quotes(folder / "rest.csv", prices.iloc[RESTART:]))

        def events_of(view):
            last = START + STEPS - 1
            wait_for(lambda: cluster.get(f"/v1/results/{last}?view={view}")[0] == 200)
            path = f"/v1/events?view={view}&from={START + 100}&to={last}"
            answer = json.loads(cluster.get(path)[1])
            assert not answer["gaps"]
            return {e["sample"][0][:3] for e in answer["events"] if e["kind"] == "formed"}

        return events_of("default"), events_of("all")


def test_groups_that_are_forming_while_the_judges_restart_raise_their_events(tmp_path):
    returns = noise(STEPS, 10 * BLOCKS)
    for block in range(BLOCKS):
        link(returns, slice(10 * block, 10 * block + 10), 0.8, since=RESTART - 64 + block)
    for blocks in formed_over_a_restart(tmp_path, prices_of(returns)):
        assert len(blocks) == BLOCKS
