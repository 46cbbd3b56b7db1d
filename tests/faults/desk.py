"""A user with two list views. One stays as it is, and the other keeps being changed and dropped.

It has a journal of its own, with the same kinds of events as the recorder's.
"""

import contextlib
import http.client
import itertools
import json
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from faults import evidence, screens
from faults.guests import Guests
from faults.record import STEADY_LIST, Journal
from faults.screen_process import ScreenProcess
from faults.target import Target, label
from support import comove, wait_for

CHANGING_LIST = "changing-list"
VIEWS = STEADY_LIST, CHANGING_LIST
KINDS = (
    {}, {"market_neutral": True}, {"horizon": 3}, None, {"robust": True, "threshold": 0.3},
    {"emerging": True, "window": 10},
)  # None drops the view.
CHANGE_INTERVAL_S = 2.7
ROAMING_STAY_S = 3.1
USER = "desk"


def _with_own_token(target):
    if not target.tls:
        return target
    rights = "read,create,export"
    made = comove("tokens", "create", USER, "--user", USER, "--rights", rights,
                  "--cluster", target.file)
    token = target.file.with_name("desk.token")
    token.touch(0o600)
    token.write_text(made.stdout)
    file = target.file.with_name("desk.toml")
    text = target.file.read_text()
    file.write_text(re.sub(r"(?m)^view_token = .*", 'view_token = "desk.token"', text))
    return Target(file)


class Desk:
    """Inside its `with`, its clients run."""

    def __init__(self, target, folder, symbols):
        # The operator's view token is a stranger to private views.
        self._operator, self._target = target, _with_own_token(target)
        self._folder, self._symbols = folder, sorted(symbols)
        self._dice = random.Random(1)
        self._publishers = itertools.cycle(target.publishers)
        self._stop = threading.Event()
        self._cleanup = contextlib.ExitStack()
        self._screens, self._jobs = [], []

    def __enter__(self):
        self._folder.mkdir(exist_ok=True)
        with self._cleanup:
            self._journal = self._cleanup.enter_context(contextlib.closing(Journal(self._folder)))
            self._note = self._journal.note
            self._ids = {view: self._change(view, {})["id"] for view in VIEWS}
            self._start_clients()
            wait_for(lambda: len(self._journal.newest) == len(VIEWS))
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def _start_clients(self):
        publishers = self._target.publishers
        self._open_screen("roaming", CHANGING_LIST, publishers, stay_s=ROAMING_STAY_S, lean=True)
        self.start(self._keep_changing)
        if self._operator.tls:
            self.start(Guests(self._operator, USER, self._knock, self._note).run)
        for address in publishers:
            self._open_screen(label(address), STEADY_LIST, [address])
            self.start(screens.poll, self._target, address, self._questions, self._note)

    def start(self, job, *arguments):
        """Runs it on a thread. Its last argument is an event that tells it to stop."""
        thread = self._cleanup.enter_context(ThreadPoolExecutor(1))
        self._cleanup.callback(self._stop.set)
        self._jobs.append(thread.submit(job, *arguments, self._stop))

    def _open_screen(self, name, view, publishers, **options):
        name = f"{name}/{view}"
        screen = ScreenProcess(self._target, name, view, publishers, self._note, **options)
        self._cleanup.callback(screen.close)
        self._screens.append(screen)

    def _questions(self):
        known = time.time()
        return [(f"/v1/latest?view={STEADY_LIST}", "latest", {"view": STEADY_LIST})] + [
            (f"/v1/results/{version}?view={view}", "look-up",
             {"view": view, "version": version, "known": known})
            for view, version in list(self._journal.newest.items())
        ]

    def _ask(self, method, path, body=None, secret=None):
        """Asks the next publisher. No answer counts as a 503."""
        headers = {"Authorization": f"Bearer {secret}"} if secret else self._target.headers
        with contextlib.closing(self._target.http(next(self._publishers), 5)) as connection:
            try:
                connection.request(method, path, body and json.dumps(body), headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "null")
            except (OSError, http.client.HTTPException):
                return 503, None

    def _change(self, view, kind):
        """Repeats the change until it is confirmed, and returns the view as it then is."""
        symbols = self._dice.sample(self._symbols, min(60, len(self._symbols) * 3 // 4))
        body = None if kind is None else {"symbols": [*symbols, "UNKNOWN"], **kind}
        asked, status = time.time(), 503
        while status in (401, 503):
            assert time.time() < asked + 180, f"no publisher would change {view}"
            time.sleep(0.05)
            tried, method = time.time(), "PUT" if body else "DELETE"
            status, answer = self._ask(method, f"/v1/views/{view}", body)
            if status == 401:
                self._note("refused", asked=tried, status=status)
        assert status < 300, answer
        self._note("defined", view=view, asked=asked, definition=answer)
        return answer

    def _read_back(self, view):
        asked = time.time()
        status, answer = self._ask("GET", f"/v1/views/{view}")
        if status == 401:
            self._note("refused", asked=asked, status=status)
        elif status != 503:
            self._note("read back", view=view, asked=asked,
                       definition=None if status == 404 else answer)

    def _pry(self):
        path = self._dice.choice(["views/", "latest?view=", "range?view=", "sizes?view="])
        status, _ = self._ask("GET", f"/v1/{path}{self._ids[STEADY_LIST]}",
                              secret=self._operator.credential("view_token"))
        self._note("pried", path=path, status=status)

    def _knock(self, secret):
        return self._ask("GET", f"/v1/latest?view={self._ids[STEADY_LIST]}", secret=secret)[0]

    def _keep_changing(self, stop):
        for kind in itertools.cycle(KINDS):
            if stop.wait(CHANGE_INTERVAL_S):
                return
            self._read_back(self._dice.choice(VIEWS))
            self._change(CHANGING_LIST, kind)
            self._read_back(CHANGING_LIST)
            if self._operator.tls:
                self._pry()

    @contextlib.contextmanager
    def restoring(self):
        """A restore holds every named token. Only the desk's own is then reinstated."""
        asked = time.time()
        yield
        comove("tokens", "reinstate", USER, "--cluster", self._operator.file)
        self._note("restored", asked=asked)

    def forget_results(self):
        self._journal.newest.clear()

    def stop(self):
        self._stop.set()
        for job in self._jobs:
            job.result()
        for screen in self._screens:
            screen.finish()

    def collect(self, span, settings):
        """Adds what the cluster holds of its views, once it has stopped."""
        for view in VIEWS:
            evidence.note_history(self._target, self._note, view, span, settings)
        newest = self._journal.newest[STEADY_LIST]
        evidence.collect_summaries(self._target, self._note, STEADY_LIST, newest)
        flags = "--view", self._ids[STEADY_LIST], "--from", span[0], "--stored-returns"
        for message in self._target.json_lines("replay", *flags):
            if message["type"] == "result":
                self._note("replayed", view=STEADY_LIST, version=message["version"],
                           digest=message["digest"])
