"""An interrupt reaches a subscriber's caller as it was raised, wherever the links then are."""

import asyncio
import os
import signal
import threading
import time

import pytest

import comove
from comove import subscriber

NOWHERE = comove.Cluster(publishers=(comove.Address("127.0.0.1", 1),))


@pytest.mark.parametrize("kind", [KeyboardInterrupt, SystemExit, TimeoutError])
def test_a_handler_that_raises_while_a_link_is_busy_ends_the_subscription(monkeypatch, kind):
    ended = threading.Event()

    def handle(*_):
        raise kind

    async def run(*_):
        try:
            os.kill(os.getpid(), signal.SIGUSR1)
            time.sleep(0.2)
        except kind:
            pass  # As a link does with a timeout of its own.
        try:
            await asyncio.sleep(3600)
        finally:
            ended.set()

    monkeypatch.setattr(subscriber._Reader, "run", run)
    before = signal.signal(signal.SIGUSR1, handle)
    try:
        with pytest.raises(kind):
            next(comove.subscribe(NOWHERE))
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert ended.is_set()
