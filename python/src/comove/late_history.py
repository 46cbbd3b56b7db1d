"""History that comes after its versions were sealed gives them no result."""

import bisect
import contextlib
from collections.abc import Iterable

from comove.cluster import Cluster
from comove.error import Error
from comove.publishers import Publishers


def require_versions(cluster: Cluster, pages: Iterable[list[int]]) -> None:
    """Raises Error if one of these versions was sealed without a quote."""
    if not cluster.publishers or (cluster.authority and not cluster.view_token):
        return
    with contextlib.closing(Publishers(cluster)) as publishers:
        for versions in pages:
            for gap in publishers.get("sizes", {"from": versions[0], "to": versions[-1]})["gaps"]:
                at = bisect.bisect_left(versions, gap["from"])
                if gap["cause"] == "no quotes" and at < bisect.bisect_right(versions, gap["to"]):
                    raise Error("the quotes are stored, but some came after their versions were "
                                f"sealed, so version {versions[at]} has no result")
