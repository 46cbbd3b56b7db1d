"""History that comes after its versions were sealed gives them no result."""

import contextlib

from comove.cluster import Cluster
from comove.error import Error
from comove.publishers import Publishers


def require_versions(cluster: Cluster, times_ns: list[int], step_s: int) -> None:
    """Raises Error if the version of one of these times was sealed without a quote."""
    if not cluster.publishers or (cluster.authority and not cluster.view_token):
        return
    with contextlib.closing(Publishers(cluster)) as publishers:
        for time_ns in times_ns:
            version = (time_ns // (step_s * 10**9) + 1) * step_s
            gaps = publishers.get("sizes", {"from": version, "to": version})["gaps"]
            if any(gap["cause"] == "no quotes" for gap in gaps):
                raise Error("the quotes are stored, but some came after their versions were "
                            f"sealed, so version {version} has no result")
