"""A destination for alerts."""

import base64
import hmac
import json
import threading
import time
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace


def signature(key: bytes, headers: Message, body: bytes) -> str:
    """What Standard Webhooks has a receiver look for in the header `webhook-signature`."""
    signed = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
    return "v1," + base64.b64encode(hmac.digest(key, signed, "sha256")).decode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.answers.wait()
        status = self.server.status
        if status == 200:
            post = SimpleNamespace(path=self.path, headers=self.headers, body=body, at=time.time())
            self.server.posts.append(post)
        else:
            self.server.refused_at.append(time.monotonic())
        self.send_response(status)
        if self.server.retry_after:
            self.send_header("Retry-After", self.server.retry_after)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


class Webhook(ThreadingHTTPServer):
    """Keeps the `posts` that it takes. It hangs while `answers` is clear. Use it in a `with`."""

    def __init__(self, status=200):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.status = status
        self.posts = []
        self.refused_at = []
        self.retry_after = None
        self.answers = threading.Event()
        self.answers.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.answers.set()
        self.shutdown()
        self.server_close()

    def alerts(self):
        return [alert for post in self.posts for alert in json.loads(post.body)["alerts"]]
