"""A stand-in for S3 on loopback, for the answers that MinIO never gives."""

import base64
import hashlib
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# A status, and the elements of the error.
Refusal = tuple[int, dict[str, str]]


class Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "Bucket"

    def signed(self) -> list[str]:
        """The key's id, the day and the region."""
        return self.headers["Authorization"].split("Credential=")[1].split("/")[:3]

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, content = self.server.refuse(self) or self._serve(body)
        if isinstance(content, dict):
            content = "".join(f"<{tag}>{text}</{tag}>" for tag, text in content.items()).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_PUT = do_HEAD = do_DELETE = do_GET

    def _serve(self, body: bytes) -> tuple[int, bytes] | Refusal:
        objects = self.server.objects
        if self.command == "PUT":
            # A bucket with a lock demands this header.
            if self.headers["Content-MD5"] != base64.b64encode(hashlib.md5(body).digest()).decode():
                return 400, {"Code": "InvalidRequest"}
            if self.headers["If-None-Match"] and self.path in objects:
                return 412, {"Code": "PreconditionFailed"}
            objects[self.path] = body
            return 200, b""
        if self.command == "DELETE":
            objects.pop(self.path, None)
            return 204, b""
        if (content := objects.get(self.path)) is None:
            return 404, {"Code": "NoSuchKey"}
        if self.command == "HEAD":
            return 200, content
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, content[first:last + 1]

    def log_message(self, *_: object) -> None:
        pass


class Bucket(ThreadingHTTPServer):
    """`refuse` may answer a request in its place. Use it in a `with`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.url = f"http://127.0.0.1:{self.server_port}/bucket"
        self.objects: dict[str, bytes] = {}
        self.refuse: Callable[[Request], Refusal | None] = lambda _: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()
