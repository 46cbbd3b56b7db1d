"""What the tests of users and rights do to a secured cluster."""

import functools
import http.client
import json
import socket
import ssl
from urllib.parse import urlsplit

from support.cluster import json_lines, wait_for


@functools.cache
def trust(cluster):
    return ssl.create_default_context(cafile=cluster.folder / "credentials/authority.pem")


def ask(cluster, method, path, secret=None, address=None, body=None, **headers):
    """The response, with its text as `body`. By default the first publisher is asked."""
    place = urlsplit(address).netloc if address else f"{cluster.HOSTS[1]}:{cluster.port}"
    connection = http.client.HTTPSConnection(place, context=trust(cluster), timeout=30)
    if secret:
        headers["Authorization"] = f"Bearer {secret}"
    connection.request(method, path, body and json.dumps(body), headers)
    response = connection.getresponse()
    response.body = response.read().decode()
    connection.close()
    return response


def connect(cluster, host, port):
    plain = socket.create_connection((host, port), 30)
    return trust(cluster).wrap_socket(plain, server_hostname=host)


def open_stream(cluster, address, secret, query=""):
    place = urlsplit(address)
    stream = connect(cluster, place.hostname, place.port)
    stream.sendall(
        f"GET /v1/stream{query} HTTP/1.1\r\nHost: {place.netloc}\r\n"
        f"Authorization: Bearer {secret}\r\n"
        "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
    )
    assert stream.recv(4096).startswith(b"HTTP/1.1 101")
    return stream


def await_end(stream):
    with stream:
        wait_for(lambda: not stream.recv(1 << 20))


def publishers(cluster):
    def listed():
        response = ask(cluster, "GET", "/v1/cluster", cluster.credential("view.token"))
        return response.status == 200 and json.loads(response.body)["publishers"]

    return wait_for(listed)


def create_token(cluster, name, *flags):
    return cluster.run("tokens", "create", name, *flags).stdout.strip()


def client_file(cluster, folder, token):
    """A copy of the cluster file for a client that holds nothing but this token."""
    credentials = folder / "credentials"
    credentials.mkdir(parents=True)
    (credentials / "authority.pem").write_text(cluster.credential("authority.pem"))
    for name in ("view.token", "feed.token"):
        (credentials / name).touch(0o600)
        (credentials / name).write_text(token)
    (folder / "cluster.toml").write_text(cluster.file.read_text())
    return folder / "cluster.toml"


def audited(cluster, **wanted):
    """The first line of the audit trail whose fields hold these texts."""

    def found():
        lines = json_lines(cluster.run("audit").stdout)
        return [it for it in lines if all(text in (it.get(k) or "") for k, text in wanted.items())]

    return wait_for(found)[0]


def user(cluster, name, rights="read,create"):
    """A function that asks as that user, at each publisher in turn."""
    token = create_token(cluster, name[:3], "--user", name, "--rights", rights)
    addresses = publishers(cluster)

    def ask_as(method, path, body=None):
        addresses.append(addresses.pop(0))
        request = (cluster, method, path, token, addresses[0], body)
        response = wait_for(lambda: (got := ask(*request)).status != 503 and got)
        return response.status, json.loads(response.body or "null")

    ask_as.token = token
    return ask_as
