import contextlib
import socket
import subprocess
from pathlib import Path

from support.cluster import reserve_ports, wait_for

NGINX = Path.home() / ".cache/comove/nginx/usr/sbin/nginx"
TEMPORARY = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


@contextlib.contextmanager
def nginx(folder, target, prefix="/", host="$proxy_host", credentials=None, ports=None):
    """Gives the address of a proxy for `target`, which speaks TLS if it has credentials.

    `ports` is what reserve_ports() gave, for a caller that must know the address beforehand.
    """
    assert NGINX.exists(), "scripts/test unpacks nginx"
    port, reservation = ports or reserve_ports()
    listen = f"listen 127.0.0.1:{port};"
    if credentials:
        listen = f"""listen 127.0.0.1:{port} ssl; ssl_certificate {credentials}/node.pem;
          ssl_certificate_key {credentials}/node.key;"""
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; {" ".join(f"{kind}_temp_path temp;" for kind in TEMPORARY)}
          server {{ {listen} location {prefix} {{
            proxy_pass {target}; proxy_http_version 1.1; proxy_ssl_protocols TLSv1.3;
            proxy_set_header Host {host};
            proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
        }} }} }}""")

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = [NGINX, "-p", folder, "-e", "stderr", "-c", "nginx.conf"]
    with reservation, subprocess.Popen(command) as process:
        try:
            wait_for(is_listening)
            yield f"{'https' if credentials else 'http'}://127.0.0.1:{port}{prefix}"
        finally:
            process.kill()
