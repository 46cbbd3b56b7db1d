"""A cluster without credentials signs its pass with its id, which links of release 0.5.0 hold."""

import hmac

from e2e.test_list_view_api import SMALL, ask, get

from support import LocalCluster
from support.bugs import known_bug, promised


@known_bug("pass-follows-from-the-id")
def test_a_foreign_page_that_knows_the_clusters_id_is_refused(tmp_path):
    with LocalCluster(tmp_path, *SMALL) as cluster:
        cluster.run("views", "list")
        made = hmac.new(get(cluster, "/v1/cluster")["id"].encode(), b"pass", "sha256").hexdigest()
        status, _ = ask(cluster, "GET", "/v1/cluster", Origin="http://foreign.test",
                        Authorization=f"Bearer {made}")[:2]
    with promised():
        assert status == 403
