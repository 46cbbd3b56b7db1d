"""Requests to the publishers of an open cluster."""

import json
import urllib.error
import urllib.request

from support.cluster import wait_for


def ask(*request, **options):
    """The status, the JSON and the headers. As the clients do, it waits out a publisher's start."""
    def attempt():
        status, document, _ = answer = _ask_once(*request, **options)
        is_starting = status == 503 and "cannot reach most gateways" in document["reason"]
        return not is_starting and answer

    return wait_for(attempt)


def _ask_once(cluster, method, path, body=None, publisher=0, **headers):
    url = json.loads(cluster.get("/v1/cluster")[1])["publishers"][publisher] + path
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
