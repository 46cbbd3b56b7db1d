"""A line at a site is judged by its site's seal, if that came first and went without it."""

import time

import pytest

from faults import site_seals
from faults.exchange import Exchange
from faults.record import Record
from faults.recorder import Recorder
from faults.sealing import Sealing
from faults.target import Target
from support import LocalCluster, wait_for
from support.cluster import frozen


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    """While the main log stands still, the probe dies, its site seals on, and the probe returns."""
    folder = tmp_path_factory.mktemp("record")
    flags = "--window", 20, "--min-moves", 5, "--searchers", 1, "--line", "near"
    load = Exchange(near=20)
    with (
        LocalCluster(folder, *flags, "--site", "near=probe") as cluster,
        Recorder(Target(cluster.file), folder, load, crowd=2, uses_python_client=True) as recorder,
    ):
        def next_seal(lacks_probe):
            since = time.time()
            return wait_for(lambda: next((
                seal["version"] for seal in site_seals.read(recorder.target.for_line("probe"))
                if seal["version"] > since and ("probe" in seal["missing"]) == lacks_probe
            ), None))

        main = [node for node in cluster.nodes("gateway") if not node["site"]]
        with frozen(main):
            recorder.kill_line(recorder.probe)
            version = next_seal(lacks_probe=True)
            recorder.probe = recorder.open_line("probe")
            for _ in range(2):
                next_seal(lacks_probe=False)
        wait_for(lambda: (cluster.latest() or {}).get("version", 0) > version)
        recorder.finish()
    return folder, version


def blames(record, version):
    breaches = Sealing(record, tolerance_s=0.05).breaches()
    return [breach for breach in breaches if breach.startswith(str(version)) and "probe" in breach]


def test_a_line_that_returns_between_the_two_seals_is_rightly_named(recorded):
    folder, version = recorded
    assert blames(Record(folder), version) == []


@pytest.mark.parametrize(("change", "breach"), [
    (lambda _: {"missing": []}, "names probe, which had passed it"),
    (lambda version: {"sealed": version + 600}, "names probe, which had passed it"),
    (lambda version: {"sealed": version + 0.1}, "was sealed without probe"),
    (lambda version: {"sealed": version - 0.1, "previous": 0}, "was sealed without probe"),
])
def test_only_a_seal_that_waited_for_it_in_vain_excuses_that(recorded, change, breach):
    folder, version = recorded
    record = Record(folder)
    seal = next(seal for seal in record.events["site seal"] if seal["version"] == version)
    record.events["site seal"] = [seal | {"previous": version - 1} | change(version)]
    assert breach in "\n".join(blames(record, version))
