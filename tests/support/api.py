"""Requests to the publishers of an open cluster."""

import json
import urllib.error
import urllib.request

from support.cluster import wait_for


def ask(cluster, method, path, body=None, publisher=0, **headers):
    """The status, the JSON and the headers."""
    publishers = wait_for(lambda: json.loads(cluster.get("/v1/cluster")[1]).get("publishers"))
    url = publishers[publisher] + path
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(url, data, headers, method=method)
    try:
        response = opener.open(request, timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.loads(response.read() or "null"), response.headers


def get(cluster, path):
    status, answer, _ = ask(cluster, "GET", path)
    assert status == 200, answer
    return answer
