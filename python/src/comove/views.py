"""List views: the groups among a user's own symbols."""

import warnings
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Literal
from urllib.parse import quote

from comove.client import Client
from comove.error import Refused
from comove.messages import known_fields
from comove.publishers import Document, Publishers
from comove.symbol_list import Symbols, symbols_of

MAX_RACES = 20
"""How often a change starts again because another came between its reading and its writing."""


@dataclass(frozen=True)
class ListView:
    """docs/api.md describes each field."""

    name: str
    id: str
    owner: str
    revision: int
    definition: int
    first_version: int
    size: int
    threshold: float
    window: int
    horizon: int
    market_neutral: bool
    robust: bool
    emerging: bool
    inherited: list[str]
    may_manage: bool
    shares: list[str]
    symbols: list[str] = field(default_factory=list, repr=False)
    """Empty in what `Views.find` gives."""
    residual: bool = False


class Views(Client):
    """A cluster's list views. Wherever a call takes a name, it also takes an id.

    A call tries the publishers in turn. It raises Refused if they turn it down, and Error if none
    answers. A change may then have been made or not, and is safe to repeat.
    """

    def find(self, search: str = "", *, mine: bool = False) -> list[ListView]:
        """Those that you may read, whose id holds `search` or whose list has that symbol."""
        query = {"search": search} if search else {}
        with self._publishers() as publishers:
            answer = publishers.get("views", query | {"mine": str(mine).lower()})
        return [_view(each) for each in answer["views"]]

    def get(self, name: str) -> ListView:
        with self._publishers() as publishers:
            return _view(publishers.get(_path(name), {}))

    def unknown_symbols(self, name: str) -> list[str]:
        """All those of its list that the feed has not carried."""
        with self._publishers() as publishers:
            listed = publishers.get(_path(name), {})["symbols"]
            return sorted(set(listed) - set(publishers.get("symbols", {})["symbols"]))

    def preview(self, name: str) -> list[list[str]]:
        """The members of a changed view's groups, without waiting for the next close."""
        with self._publishers() as publishers:
            answer = publishers.get("preview", {"view": name})
        if answer.get("stale"):
            warnings.warn(f"stale: no version has come since {answer['version']}", stacklevel=2)
        return [group["members"] for group in answer["groups"]]

    def create(
        self, name: str, symbols: Symbols, *, threshold: float | None = None,
        window: int | None = None, horizon: int | None = None, market_neutral: bool | None = None,
        robust: bool | None = None, emerging: bool | None = None, share: str | Iterable[str] = (),
        column: str | int | None = None, residual: bool | None = None,
    ) -> ListView:
        """Refuses a name that you have given to another definition. `column` is that of a table's
        symbols, as its heading or a number from 1."""
        body = _named(threshold=threshold, window=window, horizon=horizon, robust=robust,
                      market_neutral=market_neutral, emerging=emerging, residual=residual,
                      shares=_words(share))
        try:
            with self._publishers() as publishers:
                body["symbols"] = symbols_of(symbols, publishers, column)
                return _view(publishers.change("PUT", _path(name), body, {"If-None-Match": "*"}))
        except Refused as refusal:
            if refusal.cause != "changed":
                raise
            raise Refused(f"there is a view {name} already; alter it with change()",
                          refusal.status, refusal.cause) from None

    def change(
        self, name: str, symbols: Symbols | None = None, *, add: Symbols = (), remove: Symbols = (),
        threshold: float | None = None, window: int | None = None, horizon: int | None = None,
        market_neutral: bool | None = None, robust: bool | None = None,
        emerging: bool | None = None, residual: bool | None = None, share: str | Iterable[str] = (),
        unshare: str | Iterable[str] = (), column: str | int | None = None,
        inherit: Literal["threshold", "window"] | Iterable[Literal["threshold", "window"]] = (),
    ) -> ListView:
        """Alters what is named and keeps the rest, also if another is changing the view.

        `inherit` names the fields that are to follow the cluster's settings again.
        """
        named = _named(threshold=threshold, window=window, horizon=horizon,
                       market_neutral=market_neutral, robust=robust, emerging=emerging,
                       residual=residual)
        shares, inherited = _words(share), _words(inherit)
        if not set(inherited) <= {"threshold", "window"}:
            raise ValueError(f"only threshold and window can be inherited, not {inherited}")
        unshared = _words(unshare)
        holders = set(map(_holder, shares + unshared))
        races = 0
        with self._publishers() as publishers:
            if symbols is not None:
                named["symbols"] = symbols_of(symbols, publishers, column)
            added, removed = (set(symbols_of(each, publishers, column)) for each in (add, remove))
            while True:
                view = publishers.get(_path(name), {})
                if races == 0 and unshared:
                    if _drop_held_shares(publishers, name, view):
                        races += 1
                        continue
                    _require_shared(view, unshared)
                body = _body_of(view, inherited) | named
                body["symbols"] = sorted(added.union(body["symbols"]) - removed)
                body["shares"] = [old for old in view["shares"] if _holder(old) not in holders]
                body["shares"] += shares
                try:
                    condition = {"If-Match": f'"{view["revision"]}"'}
                    return _view(publishers.change("PUT", _path(name), body, condition))
                except Refused as refusal:
                    if refusal.cause != "changed" or (races := races + 1) > MAX_RACES:
                        raise

    def drop(self, name: str) -> None:
        """Its history stays readable. Dropping a view that is not there does nothing."""
        with self._publishers() as publishers:
            try:
                revision = publishers.get(_path(name), {})["revision"]
            except Refused as refusal:
                if refusal.cause != "no such view":
                    raise
                revision = 0
            # A copy that a paused publisher takes later must not drop a new view of this name.
            publishers.change("DELETE", _path(name), None, {"If-Match": f'"{revision}"'})


def _path(name: str) -> str:
    return "views/" + quote(name, safe="")


def _view(document: Document) -> ListView:
    return ListView(**known_fields(ListView, document))


def _named(**fields: object) -> Document:
    return {name: value for name, value in fields.items() if value is not None}


def _words(given: str | Iterable[str]) -> list[str]:
    return [given] if isinstance(given, str) else list(given)


def _drop_held_shares(publishers: Publishers, name: str, view: Document) -> bool:
    """A view whose shares a restore holds shows none, and even a PUT of it as it is drops those."""
    if view["shares"]:
        return False
    try:
        condition = {"If-Match": f'"{view["revision"]}"'}
        after = publishers.change("PUT", _path(name), _body_of(view, []), condition)
    except Refused as refusal:
        if refusal.cause != "changed":
            raise
        return True
    return bool(after["revision"] != view["revision"])


def _require_shared(view: Document, unshared: list[str]) -> None:
    """A slip of the pen would leave a reader who is believed to be gone. A repeat is none."""
    shares = view["shares"]
    for share in unshared:
        if _holder(share) not in map(_holder, shares + view.get("unshared", [])):
            raise ValueError(f"nothing was changed, since the view is not shared with {share!r}; "
                             f"its shares are {shares}")


def _holder(share: str) -> str:
    return share.removeprefix("manage:")


def _body_of(view: Document, inherited: list[str]) -> Document:
    """What defines the view as it is, without the defaults that it has only inherited."""
    own = {"symbols", "threshold", "window", "horizon", "emerging"} | ({"residual"} & view.keys())
    # An emerging view has these by default, and any other has not.
    own |= {flag for flag in ("market_neutral", "robust") if view[flag] != view["emerging"]}
    own.update(view.get("stated_flags", []))
    return {name: view[name] for name in own.difference(view["inherited"], inherited)}
