"""The pass of a cluster without credentials is no function of its id, which links of 0.5.0 hold."""

import hmac
import http.client
from pathlib import Path

from e2e.test_list_view_api import SMALL, ask, get

from support import LocalCluster, wait_for
from support.cluster import frozen


def status_for(cluster: LocalCluster, secret: str) -> int:
    headers = {"Origin": "http://foreign.test", "Authorization": f"Bearer {secret}"}
    return ask(cluster, "GET", "/v1/cluster", publisher=1, **headers)[0]


def test_a_foreign_page_needs_a_pass_that_the_id_does_not_give(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, *SMALL) as cluster:
        cluster.run("views", "list")
        given = wait_for(lambda: get(cluster, "/v1/cluster").get("pass"))
        wait_for(lambda: status_for(cluster, given) == 200)
        made = hmac.new(get(cluster, "/v1/cluster")["id"].encode(), b"pass", "sha256").hexdigest()
        assert status_for(cluster, made) == 403


def test_a_publisher_that_cannot_read_the_pass_does_not_call_one_wrong(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, *SMALL) as cluster, frozen(cluster.nodes("gateway")):
        link = http.client.HTTPConnection("127.0.0.1", cluster.port)
        link.request("GET", "/v1/latest",
                     headers={"Origin": "http://foreign.test", "Authorization": "Bearer any"})
        assert link.getresponse().status == 503
