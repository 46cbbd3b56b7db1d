"""The promises, as they hold for the desk's list views."""

import dataclasses
import itertools
from collections import defaultdict

from faults import guests, naming
from faults.promises import Checker
from faults.record import STEADY_LIST
from faults.skips import Skips
from reference.lists import ListWindow, narrowed, view_of

# Besides the first of each definition and of each fault, one result in so many is recomputed.
RECOMPUTED_ONE_IN = 8
# A publisher that begins to follow a list view starts with so many of its results.
RECALLED_RESULTS = 64


class ListChecker(Checker):
    """Takes the checker of the whole market, whose rules and returns it shares."""

    def __init__(self, market):
        vars(self).update(vars(market))
        self._record = self._record.of_desk()
        for kind in "latest", "look-up", "refused":
            events = self._record.events
            events[kind] = list(itertools.filterfalse(self._is_token_held, events[kind]))
        self._changes = defaultdict(list)
        for event in self._record.events["defined"]:
            self._changes[event["view"]].append(event)
        self._find_live()

    def checks(self):
        return {
            "durable": (self._changes_are_honoured,),
            "replayable": (lambda: self._replay_agrees([STEADY_LIST]),),
            "true": (self._results_are_right, self._groups_keep_their_names),
            "ordered": (self._screens_are_ordered, self._skips_are_true),
            "timely or marked": (self._ages_are_honest,),
            "never stale in disguise": (self._latest_is_current, self._screens_are_told),
            "one answer": (
                self._screens_agree, self._history_agrees, self._look_ups_agree,
                self._summaries_agree,
            ),
            "private": (
                self._strangers_learn_nothing, self._owner_is_admitted,
                lambda: guests.breaches(self._record),
            ),
        }

    def _may_be_lost(self, change):
        return self._record.is_lost(change["at"], change["asked"])

    def _possible(self, view, since, until):
        """Each definition that may have been in force in that time. None stands for a drop."""
        changes = [change for change in self._changes[view] if change["asked"] <= until]
        found = []
        for change in reversed(changes):
            found.append(change["definition"])
            if change["at"] < since and not self._may_be_lost(change):
                return found
        return [*found, None]

    def _changes_are_honoured(self):
        def essence(view):
            return view and (view["definition"], view["symbols"])

        for read in self._record.events["read back"]:
            possible = self._possible(read["view"], read["asked"], read["at"])
            if essence(read["definition"]) not in map(essence, possible):
                yield f"{read['at']:.3f}: {read['view']} is not as it was last confirmed"

    def _may_answer(self, view, result):
        """The definitions that may have been in force at its seal, or else have begun the view
        before the next. There are none if the view was dropped when the log took the result."""
        version = result["version"]
        at_seal, at_decision = (
            self._possible(view, time - self._tolerance_s, time + 1)
            for time in (version + result["stages_ms"][it] / 1000 for it in ("sealed", "decided")))
        if not any(at_decision):
            return []
        found = [one for one in at_seal if one and one["first_version"] <= version]
        if None in at_seal:
            made = (change["definition"] for change in self._changes[view])
            found += [one for one in made if one and one["first_version"] == version + self._step]
        return found

    def _results_are_right(self):
        firsts = {int(fault.start) + self._step for fault in self._faults}
        recomputed = set()
        for name, version, result in self._live_results():
            named = [one for one in self._may_answer(name, result)
                     if one["definition"] == result["definition"]]
            if not named:
                yield f"{version} {name}: definition {result['definition']} was not in force"
            elif (result["definition"] not in recomputed or version in firsts
                  or version % RECOMPUTED_ONE_IN == 0):
                recomputed.add(result["definition"])
                yield from self._recompute(name, named[0], result)

    def _recompute(self, name, definition, result):
        view, era = view_of(definition), self._record.era(result["version"])
        if "threshold" in definition["inherited"] and not view.emerging:
            view = dataclasses.replace(view, threshold=next(iter(era.views.values())).threshold)
        returns = self._returns
        if not view.market_neutral:
            returns = narrowed(returns, definition["symbols"])
        returns = dataclasses.replace(era, views={name: view}).narrowed(returns, name, result)
        try:
            window = ListWindow(returns, result["version"], view, definition["symbols"])
            window.check(result | {"instruments": len(window.returns.symbols)})
            assert "UNKNOWN" in result["unknown_symbols"], "an unknown symbol is not reported"
        except (AssertionError, KeyError) as error:
            yield f"{result['version']} {name}: {error}"

    def _groups_keep_their_names(self):
        def definition(shown):
            return shown[0], shown[2]["definition"]

        for _, run in itertools.groupby(self._live_results(), definition):
            yield from naming.breaches({version: result for _, version, result in run}, self._step)

    def _is_owed(self, view, version):
        return view == STEADY_LIST

    def _skips_are_true(self):
        def in_force(event, version):
            # A version is answered, or not, at some time between its close and the notice.
            possible = self._possible(event["view"], version - self._tolerance_s, event["at"])
            return {definition is not None for definition in possible}

        skips = Skips(self._record, self._quoting, self._tolerance_s, in_force, RECALLED_RESULTS)
        return skips.breaches(self._record.events["message"])

    def _may_be_latest(self, event):
        """A publisher that is cut off cannot check the desk's token."""
        is_in_doubt = (event["status"], event["message"]["type"]) == (503, "error")
        return is_in_doubt or super()._may_be_latest(event)

    def _is_token_held(self, event):
        return event["status"] == 401 and any(
            restore["asked"] <= event["at"] and event["asked"] <= restore["at"] + guests.REVOKING_S
            for restore in self._record.events["restored"]
        )

    def _owner_is_admitted(self):
        for event in self._record.events["refused"]:
            yield f"{event['at']:.3f}: the desk's token was refused"

    def _strangers_learn_nothing(self):
        for event in self._record.events["pried"]:
            if event["status"] not in (404, 503):
                yield f"{event['at']:.3f}: a stranger got {event['status']} for {event['path']}"
