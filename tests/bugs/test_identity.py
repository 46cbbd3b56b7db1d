"""What is left of the bugs of founding a log, and of changing its gateways."""

import shutil

from operations.test_founding import is_acknowledged, plan
from operations.test_operators_slips import GATEWAYS, Movable
from operations.test_procedures import await_gateways, send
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


@known_bug(147)
def test_a_gateway_of_one_planned_machine_moves_to_another_port(tmp_path):
    cluster, _ = plan(tmp_path)
    share = "up", "--host", "127.0.0.1", "--data", tmp_path / "data"
    try:
        up = cluster.spawn(*share)
        await_gateways(cluster)
        send(cluster, "BEFORE")
        flags = "127.0.0.1", "--port", cluster.port + 60, "--wait", 15
        command = cluster.spawn("gateways", "replace", "gateway-2", *flags)
        assert "now lists" in command.stdout.readline()
        up.terminate()
        up.wait(30)
        cluster.spawn(*share)
        with promised():
            assert command.wait(60) == 0
    finally:
        cluster.__exit__()
