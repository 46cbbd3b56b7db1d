"""Which settings were in force at each version, as spec/arithmetic.md defines a change."""

import itertools
from dataclasses import dataclass

import numpy as np

from reference import Rules, View
from reference.returns import Returns


@dataclass
class Era:
    """The versions under one set of settings."""

    after: int  # The last version of the era before.
    rules: Rules
    views: dict  # By name.
    oldest: int = 0  # Returns of earlier versions count as 0, since no node remembered them.
    list_reach: int = 0

    def reach(self, name=None):
        """How many versions decide a result of this view, or of any view."""
        if not name:
            return max(self.rules.window, self.list_reach, *map(self.reach, self.views))
        view = self.views[name]
        earlier = self.rules.window if view.emerging else 0
        return earlier + (view.window or self.rules.window) + view.horizon - 1

    def deciding(self, name, version, before=0):
        """The versions whose returns decide this result, and those of the `before` before it."""
        step = self.rules.step
        first = max(self.oldest, version - (self.reach(name) + before - 1) * step)
        return range(first, version + 1, step)

    def narrowed(self, returns, name, result, before=0):
        """Only what bears on one result: its versions, its members and whatever else moved.

        The reference takes the square of the symbols' number, which junk would make too large.
        """
        deciding = self.deciding(name, result["version"], before)
        versions = [version for version in deciding if version in returns.by_version]
        members = {symbol for group in result["groups"] for symbol in group["members"]}
        kept = np.array([symbol in members for symbol in returns.symbols])
        for version in versions:
            kept |= returns.by_version[version] != 0
        newest = max(v for v in returns.quoted_at if v <= result["version"])
        return Returns(
            self.rules, list(itertools.compress(returns.symbols, kept)),
            returns.joined[kept],
            {version: returns.by_version[version][kept] for version in versions},
            {newest: returns.quoted_at[newest][kept]},
            {version: returns.changes[version][kept] for version in versions},
        )


def rules_of(settings):
    same = ("step", "window", "min_moves", "max_gap", "groups", "min_size")
    spread = round(settings["max_spread"] * 10**4)
    return Rules(max_spread_e4=spread, **{key: settings[key] for key in same})


def _view_of(view, settings):
    """The settings give every view's window, whether or not it is the view's own."""
    same = ("threshold", "horizon", "market_neutral", "robust", "emerging")
    own_window = 0 if view["window"] == settings["window"] else view["window"]
    return View(window=own_window, **{key: view[key] for key in same})


def eras_of(changes):
    """`changes` are what `comove settings --json` printed at the start, and at each change."""
    eras = []
    for settings in changes:
        views = {view["name"]: _view_of(view, settings) for view in settings["views"]}
        era = Era(settings["after_version"], rules_of(settings), views,
                  list_reach=settings.get("list_reach", 0))
        if eras:
            first = era.after + era.rules.step
            era.oldest = max(eras[-1].oldest, first - (eras[-1].reach() - 1) * era.rules.step)
        eras.append(era)
    return eras
