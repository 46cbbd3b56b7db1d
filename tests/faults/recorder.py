"""Puts a new cluster under load, and records it from the outside."""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import evidence, screens, splits
from faults.desk import Desk
from faults.line import Line
from faults.record import Journal
from faults.screen_process import ScreenProcess
from faults.target import label
from support import wait_for
from support.python_client import install_python_client

ROAMING_STAY_S = 2.3
DRAIN_S = 3


class Recorder:
    """Inside its `with`, all clients run. `finish` ends them, and needs the cluster up."""

    def __init__(self, target, folder, load, crowd=200, uses_python_client=False, has_desk=False):
        self.target, self.folder, self.load = target, Path(folder), load
        self._crowd_size, self._uses_python_client = crowd, uses_python_client
        self._has_desk, self._desk = has_desk, None
        self._cleanup = contextlib.ExitStack()
        self._stop_polling = threading.Event()
        self._stop_listening = threading.Event()
        self._listeners = {}  # The future of each client process's reader.
        self.screens = {}  # By name.
        self.lines = {}  # Each running Line's future.

    def __enter__(self):
        self.folder.mkdir(parents=True, exist_ok=True)
        [self._first_settings] = self.target.json_lines("settings")
        assert not self._first_settings["after_version"], "recording needs an empty log"
        self.views = [view["name"] for view in self._first_settings["views"]]  # Removed ones stay.
        if self._uses_python_client:
            self._site = os.environ.get("COMOVE_PYTHON_SITE") or install_python_client(
                self.folder / "client"
            )
        with self._cleanup:
            self._journal = self._cleanup.enter_context(contextlib.closing(Journal(self.folder)))
            self.note = self._journal.note
            self.note("settings", settings=self._first_settings)
            self._start_loop()
            self._start_load()
            self._start_readers()
            self.probe = self.open_line("probe")
            if self._has_desk:
                self._start_desk()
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

    def launch(self, *arguments):
        return self._spawn(self.target.command(*arguments))

    def launch_python(self, *arguments):
        return self._spawn(self._python_command(*arguments))

    def _python_command(self, *arguments):
        program = Path(__file__).with_name("python_client.py")
        path = os.pathsep.join([str(self._site), *sys.path])
        words = "env", f"PYTHONPATH={path}", sys.executable, "-P", program, *arguments
        return [*map(str, words), str(self.target.file)]

    def _spawn(self, command):
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def _start_load(self):
        self.load.start(self)
        for view in self.views:
            wait_for(lambda: self._newest(view)["version"] > self.load.live_from, 120)

    def _newest(self, view):
        with contextlib.closing(self.target.http(self.target.publishers[0], 10)) as connection:
            status, body = self.target.get(connection, f"/v1/latest?view={view}")
        return json.loads(body) if status == 200 else {"version": 0, "groups": []}

    def _grouped_symbols(self):
        groups = self._newest(self.views[0])["groups"]
        return [symbol for group in groups for symbol in group["members"][:12]]

    def _start_desk(self):
        symbols = wait_for(self._grouped_symbols)
        self._desk = self._cleanup.enter_context(Desk(self.target, self.folder / "desk", symbols))
        self._desk.start(splits.announce, self.target, symbols[::3], self.note)

    def _start_readers(self):
        publishers = self.target.publishers
        for view in self.views:
            self._read_view(view)
        if self._uses_python_client:
            # Clients that name no view must keep to the one that was first when they started.
            first = self.views[0]
            subscribe = functools.partial(self._python_command, "subscribe", "")
            self._listen(subscribe("whole"), "subscribed", "python", first)
            self._listen(subscribe("groups"), "early", "python groups", first)
            self._listen(self.target.command("watch", "--json"), "message", "watch", first)
        for address, questions in itertools.product(publishers, [self._latest, self._look_ups]):
            arguments = self.target, address, questions, self.note, self._stop_polling
            poller = threading.Thread(target=screens.poll, args=arguments)
            poller.start()
            self._cleanup.callback(poller.join)
        self._cleanup.callback(self._stop_polling.set)
        self._crowd = self.launch(
            "screens", "--screens", self._crowd_size, "--links", 2, "--seconds", 86_400,
            "--threads", 4, "--local-clock", "--record", self.folder / "crowd.jsonl", "--json",
            "--wait-for-graph",
        )

    def _read_view(self, view, after=None):
        publishers = self.target.publishers
        watch = self.target.command("watch", "--view", view, "--json")
        self._listen(watch, "message", f"watch/{view}", view)
        self._listen([*watch, "--groups-first"], "early", f"groups/{view}", view)
        self.open_screen(f"roaming groups/{view}", view, publishers, stay_s=ROAMING_STAY_S,
                         after=after, lean=True, groups_first=True)
        self.open_screen(f"roaming/{view}", view, publishers, stay_s=ROAMING_STAY_S, after=after)
        self.open_screen(f"lean/{view}", view, publishers, after=after, lean=True)
        for address in publishers:
            self.open_screen(f"{label(address)}/{view}", view, [address], after=after)

    def _listen(self, command, kind, name, view):
        thread = self._cleanup.enter_context(ThreadPoolExecutor(1))
        process = self._spawn(command)
        self._cleanup.callback(self._stop_listening.set)
        self._listeners[process] = thread.submit(
            screens.listen, process, kind, name, view, self.note, self._stop_listening
        )

    def apply(self, **changes):
        """Changes the settings, and from then on also records the views that are new."""
        applied = self.target.apply(**changes)
        self.note("settings", settings=applied)
        for view in applied["views"]:
            if view["name"] not in self.views:
                self.views.append(view["name"])
                self._read_view(view["name"], applied["after_version"])

    def note_lost_tail(self, since):
        """The gateways are down, and may have lost whatever they took after the time `since`."""
        self._journal.newest.clear()
        self._journal.newest_early.clear()
        if self._desk:
            self._desk.forget_results()
        self.note("tail lost", since=since)

    def restoring(self):
        """For a `with` whose body restores the log."""
        return self._desk.restoring() if self._desk else contextlib.nullcontext()

    def _has_crowd_joined(self):
        file = self.folder / "crowd.jsonl"
        links = re.findall(r'"screen":\d+,"link":\d', file.read_text() if file.exists() else "")
        return len(set(links)) == self._crowd_size * min(2, len(self.target.publishers))

    def _latest(self):
        return [
            (f"/v1/latest?view={view}{query}", kind, {"view": view})
            for view in self.views
            for query, kind in (("", "latest"), ("&groups_first=true", "early latest"))
        ]

    def _look_ups(self):
        """The newest result that any screen has had, which no publisher may deny."""
        known = time.time()
        return [
            (f"/v1/results/{version}?view={view}", "look-up",
             {"view": view, "version": version, "known": known})
            for view, version in list(self._journal.newest.items())
        ] + [
            (f"/v1/results/{version}?view={view}&groups_first=true", "early look-up",
             {"view": view, "version": version, "known": known})
            for view, version in list(self._journal.newest_early.items())
        ]

    def run(self, coroutine):
        """Returns its future."""
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def open_screen(self, name, view, publishers, **options):
        screen = self.screens[name] = ScreenProcess(
            self.target, name, view, publishers, self.note, **options
        )
        self._cleanup.callback(screen.close)
        return screen

    def open_line(self, name, target=None):
        line = Line(target or self.target.for_line(name), name, self.note)
        self.lines[line] = self.run(line.run())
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
        if self._desk:
            self._desk.stop()
        for line in list(self.lines):
            self.end_line(line)
        for screen in self.screens.values():
            screen.finish()
        self._stop_listening.set()
        for process, listener in self._listeners.items():
            process.kill()
            listener.result()
        self._crowd.send_signal(signal.SIGINT)
        totals = self.load.stop()
        self._crowd.communicate(timeout=60)
        self.note("run", load=totals, lines=self.load.lines, lag_ms=self.load.lag_ms,
                  has_disorder=self.load.has_disorder, crowd=self._crowd_size,
                  site_lines=dict(self.target.sites_by_line),
                  **{"from": self._from, "to": until})
        evidence.collect(
            self.target, self.folder, self.note, self._first_settings, self.views, self.load,
            self._desk,
        )
        for view, newest in list(self._journal.newest.items()):
            evidence.collect_summaries(self.target, self.note, view, newest)
