"""The event loop of a feed or a subscriber."""

import asyncio
import socket
from typing import Any


class Loop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, host: Any, port: Any, **options: Any) -> Any:
        """Executors take no work once the main thread has returned, though others may run on."""
        try:
            return await super().getaddrinfo(host, port, **options)
        except RuntimeError:
            return socket.getaddrinfo(host, port, **options)
