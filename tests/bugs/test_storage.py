"""Open bugs of the gateways' files."""

from faults.acts import flip_bit
from operations.test_procedures import await_gateways, send
from operations.test_released_formats import restore
from operations.test_upgraded_site import RELEASE
from support.bugs import known_bug, promised


@known_bug("operator2-11")
def test_quotes_after_damage_that_nobody_can_repair_are_exported(tmp_path):
    cluster = restore(RELEASE, tmp_path, "gateway-[23]/*")
    [sealed] = tmp_path.glob("gateway-1/segment-*-*.*")
    flip_bit(sealed, sealed.stat().st_size // 2)
    with cluster:
        await_gateways(cluster)
        send(cluster, "LATER")
        exported = cluster.run("export", "quotes", check=False).stdout
        with promised():
            assert ",LATER," in exported
