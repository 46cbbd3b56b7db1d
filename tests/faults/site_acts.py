"""Ways to break a site. As in acts.py, each act undoes what it did before it returns."""

import contextlib
import time

from faults.acts import AT_CLOSE_S, wait_until
from support import wait_for


def leader_of(site):
    return lambda rig: rig.gateways(site)[:1]


def follower_of(site):
    return lambda rig: rig.gateways(site)[1:2]


def gateways_of(site):
    return lambda rig: rig.gateways(site)


def all_sites(rig):
    return [node for node in rig.nodes("gateway") if node["site"]]


def cut_off(site, seconds):
    """The site reaches its producers, and nothing of the main log."""
    def act(rig, recorder):
        main = "{ " + ", ".join(node["host"] for node in rig.gateways()) + " }"
        machines = [rig.machines[node["host"]] for node in rig.gateways(site)]
        wait_until(AT_CLOSE_S + 0.5)
        since = time.time()
        with contextlib.ExitStack() as stack:
            for machine in machines:
                stack.enter_context(machine.dropping(f"ip saddr {main}", f"ip daddr {main}"))
            time.sleep(seconds)
        wait_for(lambda: any("linked" in node["detail"] for node in rig.gateways(site)))
        lines = [line for line, owner in rig.target.sites_by_line.items() if owner == site]
        recorder.note("site cut off", lines=lines, since=since)

    return act
