"""Puts a new cluster under load, and records it from the outside."""

import asyncio
import contextlib
import itertools
import json
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from faults import evidence, screens
from faults.line import Line
from faults.record import Journal
from faults.sealing import LOAD_LINE
from faults.target import label
from support import wait_for

ROAMING_STAY_S = 2.3
DRAIN_S = 3


class Recorder:
    """Inside its `with`, all clients run. `finish` ends them, and needs the cluster up."""

    def __init__(self, target, folder, profile="busy", seed=1, crowd=200):
        self.target, self._folder = target, Path(folder)
        self._market, self._crowd_size = ["--profile", profile, "--seed", seed], crowd
        self._cleanup = contextlib.ExitStack()
        self._stop_polling = threading.Event()
        self._clients = []
        self.screens = {}  # By name.
        self.lines = {}  # Each running Line's future.

    def __enter__(self):
        self._folder.mkdir(parents=True, exist_ok=True)
        [self._settings] = self.target.json_lines("settings")
        assert not self._settings["after_version"], "recording needs a cluster with an empty log"
        self.views = [view["name"] for view in self._settings["views"]]
        with self._cleanup:
            self._journal = self._cleanup.enter_context(contextlib.closing(Journal(self._folder)))
            self.note = self._journal.note
            self._start_loop()
            self._start_load()
            self._start_readers()
            self.probe = self.open_line("probe")
            wait_for(self._has_crowd_joined)
            time.sleep(1)
            self._cleanup = self._cleanup.pop_all()
        self._from = time.time()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def _start_loop(self):
        async def serve():
            self._loop, self._stopping = asyncio.get_running_loop(), asyncio.Event()
            started.set()
            await self._stopping.wait()

        started = threading.Event()
        thread = threading.Thread(target=asyncio.run, args=[serve()])
        thread.start()
        started.wait()
        self._cleanup.callback(thread.join)
        self._cleanup.callback(self._loop.call_soon_threadsafe, self._stopping.set)

    def _launch(self, *arguments):
        process = subprocess.Popen(self.target.command(*arguments), stdout=subprocess.PIPE)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def _start_load(self):
        self._market += ["--start", int(time.time())]
        self.load = self._launch("gen", *self._market, "--line", LOAD_LINE, "--json")
        for view in self.views:
            wait_for(lambda: self._is_live(view), 120)

    def _is_live(self, view):
        with contextlib.closing(self.target.http(self.target.publishers[0], 10)) as connection:
            status, body = self.target.get(connection, f"/v1/latest?view={view}")
        return status == 200 and json.loads(body)["version"] > self._market[-1]

    def _start_readers(self):
        publishers = self.target.publishers
        for view in self.views:
            self._run(screens.watch(self.target, view, self.note))
            self.open_screen(f"roaming/{view}", view, publishers, stay_s=ROAMING_STAY_S)
            for address in publishers:
                self.open_screen(f"{label(address)}/{view}", view, [address])
        for address, questions in itertools.product(publishers, [self._latest, self._look_ups]):
            arguments = self.target, address, questions, self.note, self._stop_polling
            poller = threading.Thread(target=screens.poll, args=arguments)
            poller.start()
            self._cleanup.callback(poller.join)
        self._cleanup.callback(self._stop_polling.set)
        self._crowd = self._launch(
            "screens", "--screens", self._crowd_size, "--links", 2, "--seconds", 86_400,
            "--threads", 4, "--local-clock", "--record", self._folder / "crowd.jsonl", "--json",
        )

    def _has_crowd_joined(self):
        file = self._folder / "crowd.jsonl"
        links = re.findall(r'"screen":\d+,"link":\d', file.read_text() if file.exists() else "")
        return len(set(links)) == self._crowd_size * min(2, len(self.target.publishers))

    def _latest(self):
        return [(f"/v1/latest?view={view}", "latest", {"view": view}) for view in self.views]

    def _look_ups(self):
        """The newest result that any screen has had, which no publisher may deny."""
        return [
            (f"/v1/results/{version}?view={view}", "look-up", {"view": view, "version": version})
            for view, version in list(self._journal.newest.items())
        ]

    def _run(self, coroutine):
        self._clients.append(asyncio.run_coroutine_threadsafe(coroutine, self._loop))
        return self._clients[-1]

    def open_screen(self, name, view, publishers, **options):
        screen = self.screens[name] = screens.Screen(
            self.target, name, view, publishers, self.note, **options
        )
        self._run(screen.run())
        return screen

    def open_line(self, name):
        line = Line(self.target, name, self.note)
        self.lines[line] = self._run(line.run())
        return line

    def end_line(self, line):
        line.ends = True
        self.lines.pop(line).result(60)

    def kill_line(self, line):
        self.lines.pop(line).cancel()

    def finish(self):
        """Stops the clients, and adds what the cluster now holds to the record."""
        until = time.time()
        time.sleep(DRAIN_S)
        self._stop_polling.set()
        for line in list(self.lines):
            self.end_line(line)
        for client in self._clients:
            if not client.cancel() and not client.cancelled():
                client.result()
        for process in self._crowd, self.load:
            process.send_signal(signal.SIGINT)
        self._crowd.communicate(timeout=60)
        totals = self.load.communicate(timeout=180)[0]
        self.note("run", settings=self._settings, load=json.loads(totals or "null"),
                  crowd=self._crowd_size, **{"from": self._from, "to": until})
        span = self._market[-1], int(time.time())
        evidence.collect(self.target, self._folder, self.note, self._settings, self._market, span)
        for view, newest in list(self._journal.newest.items()):
            evidence.collect_summaries(self.target, self.note, view, newest)
