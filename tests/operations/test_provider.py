"""What a publisher takes for the identity provider's certificate."""

import http.server
import json
import shutil
import ssl
import subprocess
import threading

import pytest

from support.cluster import BINARY, comove, wait_for
from support.planned import PlannedCluster
from support.users import ask

SIGN_ON = """
issuer = "https://127.0.0.1:{port}"
authority = "{authority}"
client_id = "comove"
client_secret = "secret"
[rights]
read = ["everyone"]
"""


class Discovery(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        issuer = f"https://127.0.0.1:{self.server.server_port}"
        names = ("issuer", "authorization_endpoint", "token_endpoint", "jwks_uri")
        body = json.dumps(dict.fromkeys(names, issuer)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.mark.skipif(subprocess.run(["unshare", "--mount", "true"]).returncode != 0,
                    reason="needs a mount namespace, in which the system trusts the provider")
@pytest.mark.parametrize("authority, status", [("provider.pem", 303), ("authority.pem", 502)])
def test_with_an_authority_the_systems_do_not_count(tmp_path, authority, status):
    cluster = PlannedCluster(tmp_path)
    (tmp_path / "hosts").write_text("".join(f"{host} 2\n" for host in cluster.HOSTS))
    comove("plan", "--hosts", tmp_path / "hosts", "--secure", "--port", cluster.port,
           "--out", cluster.file)
    pem, key = tmp_path / "credentials/provider.pem", tmp_path / "provider.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=id",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", pem],
                   check=True)
    (system := tmp_path / "system").mkdir()
    shutil.copy(pem, system / "ca-certificates.crt")
    subprocess.run(["openssl", "rehash", system], check=True)

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem, key)
    with http.server.HTTPServer(("127.0.0.1", 0), Discovery) as provider:
        provider.socket = tls.wrap_socket(provider.socket, server_side=True)
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        (file := tmp_path / "credentials/sign-on.toml").touch(0o600)
        file.write_text(SIGN_ON.format(port=provider.server_port, authority=authority))
        named = '[credentials]\nsign_on = "credentials/sign-on.toml"'
        cluster.file.write_text(cluster.file.read_text().replace("[credentials]", named))
        cluster.adopt(subprocess.Popen([
            "unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"',
            system, BINARY, "node", "--cluster", cluster.file, "--name", "publisher-1",
            "--data", tmp_path / "data"]))

        def begin():
            try:
                return ask(cluster, "GET", "/v1/sign-on?page=https://desk.test/")
            except ConnectionRefusedError:
                return None

        try:
            answer = wait_for(begin)
        finally:
            cluster.__exit__()
            provider.shutdown()
    assert answer.status == status, answer.body
    assert status == 303 or "certificate" in answer.body
