"""Named tokens that keep being made and revoked, and what the publishers make of them."""

import itertools
import math
import threading
import time
from collections.abc import Callable, Iterator

from faults.record import Record
from faults.target import Target

REVOKING_S = 2  # In docs/security.md.
TRY_INTERVAL_S = 0.4
TRIES_BETWEEN_CHANGES = 7


class Guests:
    """`knock(secret)` asks a publisher for something of `user`'s, and returns the status."""

    def __init__(self, target: Target, user: str, knock: Callable[[str], int],
                 note: Callable[..., None]) -> None:
        self._target, self._user, self._knock, self._note = target, user, knock, note
        self._secrets: dict[str, str] = {}
        self._turns = itertools.count()

    def run(self, stop: threading.Event) -> None:
        for name in (f"guest-{number}" for number in itertools.count()):
            if stop.is_set():
                return
            if (secret := self._change("create", name, "--user", self._user)) is None:
                stop.wait(TRY_INTERVAL_S)
                continue
            self._secrets[name] = secret.strip()
            self._try_for_a_while(name, stop)
            while self._change("revoke", name) is None and not stop.wait(TRY_INTERVAL_S):
                pass
            self._try_for_a_while(name, stop)

    def _change(self, verb: str, name: str, *flags: str) -> str | None:
        asked, done = time.time(), self._target.attempt("tokens", verb, name, *flags)
        # An attempt that got no answer may have revoked it.
        is_confirmed = done.returncode == 0 or any(
            words in done.stderr for words in ("no token", "the log has the end of"))
        self._note(verb, name=name, asked=asked, is_confirmed=is_confirmed, said=done.stderr)
        return done.stdout if is_confirmed else None

    def _try_for_a_while(self, newest: str, stop: threading.Event) -> None:
        names = list(self._secrets)
        for turn in itertools.islice(self._turns, TRIES_BETWEEN_CHANGES):
            for name in newest, newest, names[turn % len(names)]:
                asked = time.time()
                self._note("knocked", name=name, asked=asked,
                           status=self._knock(self._secrets[name]))
            if stop.wait(TRY_INTERVAL_S):
                return


def breaches(desk: Record) -> Iterator[str]:
    """No restore excuses a revoked token, though the log may have lost the revocation."""
    made_at = {event["name"]: event["asked"] for event in desk.events["create"]}
    for knock in desk.events["knocked"]:
        name, status = knock["name"], knock["status"]
        revocations = [event for event in desk.events["revoke"] if event["name"] == name]
        ended_at = min((each["at"] for each in revocations if each["is_confirmed"]),
                       default=math.inf)
        may_have_ended = any(
            made_at[name] <= each["at"] and each["asked"] <= knock["at"]
            for each in revocations + desk.events["restored"]
        )
        allowed = {503}
        allowed |= {200} if knock["asked"] <= ended_at + REVOKING_S else set()
        allowed |= {401} if may_have_ended else set()
        if status not in allowed:
            yield f"{knock['at']:.3f}: {name} got {status}, not one of {sorted(allowed)}"
