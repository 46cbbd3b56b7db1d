"""What is left of the bugs of founding a log, and of changing its gateways."""

import shutil

from operations.test_founding import grown, is_acknowledged  # noqa: F401 (a fixture)
from operations.test_operators_slips import GATEWAYS, Movable
from support.bugs import known_bug, promised


@known_bug(5)
def test_wiped_former_gateways_acknowledge_nothing_while_the_present_ones_are_away(tmp_path):
    with Movable(tmp_path) as cluster:
        first_file = shutil.copy(cluster.file, tmp_path / "first.toml")
        for rank, name in enumerate(GATEWAYS):
            cluster.move(name, 6 + rank)
        cluster.stop_nodes(*GATEWAYS, *(f"{name}-moved" for name in GATEWAYS))
        for name in GATEWAYS:
            shutil.rmtree(tmp_path / name)
        cluster.start_nodes(*GATEWAYS, file=first_file)
        with promised():
            assert not is_acknowledged(first_file, "LOST", 60)


@known_bug(5)
def test_a_backup_from_before_the_growth_acknowledges_nothing_while_the_others_are_away(
        grown):  # noqa: F811
    grown.start(1, grown.old, "early")
    with promised():
        assert not is_acknowledged(grown.old, "FORKED", 60)
