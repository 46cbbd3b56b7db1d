"""Real processes, under load, through every fault. Campaigns run side by side if cores allow."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults import campaign, report
from faults.campaigns import CAMPAIGNS

# The heavy campaigns need every core for this long, to send history and connect their screens.
START_UP_S = 15

SCENARIOS = [
    pytest.param(name, scenario, id=f"{name}: {scenario.name}")
    for name, each in CAMPAIGNS.items() for scenario in each.scenarios
]


@pytest.fixture(scope="module")
def reports(request, tmp_path_factory):
    """A future for the report of each campaign that a selected test needs."""
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
        give_up = pytest.fail if os.environ.get("COMOVE_REQUIRE_FAULT_TESTS") else pytest.skip
        give_up("making network namespaces takes root")
    selected = [item for item in request.session.items if item.module is request.module]
    names = dict.fromkeys(item.callspec.params["name"] for item in selected)
    places = max(1, campaign.CORES // campaign.CORES_FOR_FULL_LOAD)
    heavy = ThreadPoolExecutor(places)
    # A light campaign takes under a core, which a large machine has to spare beside the others.
    lanes = (places + 1) // 2
    light = ThreadPoolExecutor(lanes) if places > 1 else heavy
    if light is not heavy and not all(CAMPAIGNS[name].light_load for name in names):
        for _ in range(lanes):
            light.submit(time.sleep, START_UP_S)
    yield {
        name: (light if CAMPAIGNS[name].light_load else heavy).submit(
            campaign.launch, name, tmp_path_factory.mktemp(name)
        )
        for name in names
    }
    for pool in heavy, light:
        pool.shutdown(cancel_futures=True)


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_every_promise_is_kept(reports, name):
    verdict = reports[name].result()
    print(report.to_text(verdict))
    assert not any(verdict["breaches"].values())
    assert all(row["within_limits"] for row in verdict["faults"] if row["name"] == "no fault")


@pytest.mark.parametrize(("name", "scenario"), SCENARIOS)
def test_the_fault_is_survived(reports, name, scenario):
    if scenario.needs_full_load and not campaign.FULL_LOAD:
        pytest.skip(f"it needs the full load, and so {campaign.CORES_FOR_FULL_LOAD} cores")
    verdict = reports[name].result()
    [row] = [row for row in verdict["faults"] if row["name"] == scenario.name]
    assert not verdict["troubles"][scenario.name], verdict["troubles"][scenario.name]
    assert row["versions"] > 0 and row["within_limits"], row
