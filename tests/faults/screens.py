"""Readers of the screen API. They note what arrives and when, and correct nothing."""

import asyncio
import http.client
import itertools
import json
import time
from socket import SO_RCVBUF, SOL_SOCKET, socket as Socket

import websockets

from faults.target import label

SILENCE_S = 3
POLL_INTERVAL_S = 0.1


class Screen:
    """A bare WebSocket that visits `publishers` in turn, resuming with `after` on each.

    If it is `lean`, it asks for the lean stream and notes each result as made whole. With
    `groups_first`, it notes its messages as "early".
    """

    def __init__(
        self, target, name, view, publishers, note, stay_s=None, buffer_bytes=None, after=None,
        lean=False, groups_first=False,
    ):
        self.deaf = False  # While it is set, the screen does not read.
        self._target, self._view, self._publishers, self._stay_s = target, view, publishers, stay_s
        self._note = lambda kind, **fields: note(kind, screen=name, view=view, **fields)
        self._buffer_bytes, self._after, self._lean = buffer_bytes, after, lean
        self._groups_first, self._awaited = groups_first, []

    async def run(self):
        for address in itertools.cycle(self._publishers):
            try:
                await self._visit(address)
            except (OSError, EOFError, websockets.WebSocketException):
                await asyncio.sleep(0.1)

    async def _narrow_socket(self, address):
        """A buffer that shrinks after connecting drops packets, which are slow to come again."""
        if not self._buffer_bytes:
            return {}
        raw = Socket()
        raw.setsockopt(SOL_SOCKET, SO_RCVBUF, self._buffer_bytes)
        raw.setblocking(False)
        await asyncio.get_running_loop().sock_connect(raw, address)
        return {"sock": raw, "server_hostname": address[0]}

    async def _visit(self, address):
        query = f"view={self._view}" + (f"&after={self._after}" if self._after else "")
        query += "&lean=true" if self._lean else ""
        query += "&groups_first=true" if self._groups_first else ""
        query += f"&graphs_after={self._awaited[0] - 1}" if self._awaited else ""
        dialed, previous = time.time(), None
        socket = await websockets.connect(
            f"{'wss' if self._target.tls else 'ws'}://{label(address)}/v1/stream?{query}",
            ssl=self._target.tls, extra_headers=self._target.headers, open_timeout=SILENCE_S,
            ping_interval=None, max_size=None, **await self._narrow_socket(address),
        )
        if self._buffer_bytes:
            socket.transport.set_read_buffer_limits(self._buffer_bytes)  # TLS reads on up to this.
        connected = {"publisher": label(address), "after": self._after}
        if self._groups_first:
            self._note("early", message={"type": "connected"}, **connected)
        else:
            self._note("connected", **connected)
        leave_at = time.monotonic() + (self._stay_s or float("inf"))
        was_deaf = False
        try:
            while time.monotonic() < leave_at:
                if self.deaf:
                    was_deaf = True
                    socket.transport.pause_reading()
                    while self.deaf:
                        await asyncio.sleep(0.05)
                    socket.transport.resume_reading()
                async with asyncio.timeout(SILENCE_S):
                    message = json.loads(await socket.recv())
                if self._lean and message["type"] == "result":
                    message = previous = _made_whole(message, previous)
                self._note("early" if self._groups_first else "message", publisher=label(address),
                           message=message, held=was_deaf, dialed=dialed)
                self._keep_place(message)
        finally:
            socket.transport.abort()

    def _keep_place(self, message):
        if message["type"] == "graph":
            self._awaited = [version for version in self._awaited if version > message["version"]]
            return
        if "graph_pending" in message:
            self._awaited.append(message["version"])
        self._after = message.get("version") or message.get("to") or self._after


def _made_whole(result, previous):
    """Applies a lean result's edits. One that does not fit `previous` fails the recording."""
    if "base" in result:
        assert result.pop("base") == previous["version"], "a lean result has the wrong base"
        before = {group["id"]: group["members"] for group in previous["groups"]}
        for group in result["groups"]:
            if "edits" in group:
                group["members"] = list(_edited(before[group["id"]], group.pop("edits")))
    return result


def _edited(members, edits):
    place = 0
    for edit in edits:
        if isinstance(edit, str):
            yield edit
            continue
        yield from members[place:place + max(edit, 0)]
        place += abs(edit)
        assert place <= len(members), "an edit passes the end of the old members"


def listen(process, kind, name, view, note, stop):
    """Reads one of our own clients, which must check ages and go stale by itself.

    It needs a thread, or a line's wait in the pipe would count as the client's delay. Set the event
    `stop` before killing the process.
    """
    for text in process.stdout:
        if stop.is_set():
            return
        note(kind, screen=name, view=view, publisher=None, message=json.loads(text), held=False)
    if not stop.is_set():
        note("client quit", screen=name)


def poll(target, address, questions, note, stop):
    """Asks one publisher each of `questions()` until the event `stop` is set. It needs a thread.

    A question is a path, the kind of event to note, and further fields for that. Each note says
    `since` when its connection, and so the same process, has been answering.
    """
    connection, since = target.http(address, SILENCE_S * 3), None
    while not stop.wait(POLL_INTERVAL_S):
        for path, kind, fields in questions():
            asked, is_new = time.time(), connection.sock is None
            try:
                status, body = target.get(connection, path)
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            since = time.time() if is_new else since
            note(kind, publisher=label(address), asked=asked, since=since, status=status,
                 message=json.loads(body), **fields)
