"""Opens a WebSocket with whichever release of `websockets` is installed."""

import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from importlib import import_module
from typing import Any, Protocol

from websockets.exceptions import InvalidHandshake
from websockets.version import version

_RELEASE = int(version.split(".")[0])


class Socket(Protocol):
    async def send(self, message: str) -> None:
        """Sends one message."""

    async def recv(self) -> str | bytes:
        """Waits for one message."""


class Declined(Exception):
    """The server answered the request for a WebSocket with an HTTP error."""

    def __init__(self, status: int, may_pass: bool = False) -> None:
        super().__init__(f"HTTP status {status}")
        self.status = status
        self.may_pass = may_pass


@asynccontextmanager
async def open_socket(
    url: str, tls: ssl.SSLContext | None, headers: dict[str, str], **options: Any
) -> AsyncIterator[Socket]:
    """`options` are those that every release's `connect` takes."""
    # Release 14 deprecated the only asyncio client that Debian 12's release 10 has.
    if _RELEASE >= 14:
        connect = import_module("websockets.asyncio.client").connect
        options["additional_headers"] = headers
    else:
        connect = import_module("websockets.legacy.client").connect
        options["extra_headers"] = headers
    if _RELEASE >= 15:
        options["proxy"] = None  # Like every other link to the cluster, it ignores HTTP_PROXY.
    try:
        async with connect(url, ssl=tls, **options) as socket:
            yield socket
    except InvalidHandshake as error:
        response = getattr(error, "response", error)
        status = getattr(response, "status_code", None)
        if status is None:
            raise
        raise Declined(status, "Retry-After" in getattr(response, "headers", ())) from error
