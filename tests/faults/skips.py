"""Whether each notice of skipped versions or graphs was true, as docs/api.md defines them."""

from collections import defaultdict

from faults.record import LOSS_MARGIN_S

MOST_UNREAD = 16
KEPT_RESULTS = 64
# Our clients give up on a connection that has brought nothing for this long.
CONNECTING_S = 3


class Skips:
    """`in_force(event, version)` gives the set of what may be true of the event's view then."""

    def __init__(self, record, quoting, tolerance_s, in_force=None, kept=KEPT_RESULTS):
        self._in_force = in_force or (lambda event, v: {event["view"] in record.era(v).views})
        self._kept = kept
        self._record, self._quoting, self._tolerance_s = record, quoting, tolerance_s
        self._decided_at = defaultdict(dict)  # By view and version, for results that screens get.
        self._graphless = {(result["view"], result["version"]) for result in record.graphless()}
        for result in record.standing_answers():
            if not result.get("no_quotes"):
                at = result["version"] + result["stages_ms"]["decided"] / 1000
                self._decided_at[result["view"]][result["version"]] = at
        self._began_at = {}  # By screen, when it first had a version, and so one to resume after.
        for event in [*record.results("message", "subscribed", "early", lost=True)]:
            screen = event["screen"]
            self._began_at[screen] = min(event["at"], self._began_at.get(screen, event["at"]))

    def breaches(self, events):
        for event in events:
            skip = event["message"].get("message", event["message"])
            if skip["type"] == "skipped":
                is_true = self._holds(event, skip)
            else:
                is_true = "not_kept" not in skip or self._may_lack_graph(event, skip["version"])
            if not is_true:
                who = event["publisher"] or event["screen"]
                yield f"{event['at']:.3f}: {who} gave a false reason in {skip}"

    def _holds(self, event, skip):
        view, quoting = event["view"], self._quoting
        versions = range(skip["from"], skip["to"] + 1, self._record.rules.step)
        in_force = [self._in_force(event, version) for version in versions]
        has_result = any(self._has_result(event, version) for version in versions)
        lack_quotes = [quoting.is_empty(v) or quoting.is_silent(v) for v in versions]
        match skip["reason"]:
            case "no quotes":
                return not has_result and all(lack_quotes)
            case "pipeline behind":
                return not has_result and {False} not in in_force and not any(lack_quotes)
            case "no graph":
                lack_graphs = all((view, version) in self._graphless for version in versions)
                return lack_graphs and event.get("kind") != "early"
            case "view not in force":
                return not has_result and {True} not in in_force
            case "slow reader":
                return self._results_after(event, skip["from"] - 1) > MOST_UNREAD
            case "not kept":
                return self._may_be_dropped(event, skip["to"])
            case "changed publisher":
                return event["publisher"] is None and self._may_have_two_beginnings(event)
        return False

    def _has_result(self, event, version):
        """A result that a restored log decided after the notice is of another history."""
        decided_at = self._decided_at[event["view"]].get(version)
        if decided_at is None:
            return False
        return decided_at <= event["at"] or not self._record.is_lost(version, event["at"])

    def _may_be_dropped(self, event, version):
        is_old = self._results_after(event, version) >= self._kept
        has_ended = self._in_force(event, version) == {True, False}
        return is_old or has_ended or self._was_removed_since(event, version)

    def _may_lack_graph(self, event, version):
        """The screen may also await it from before the log lost that version."""
        return self._may_be_dropped(event, version) or any(
            loss["since"] - LOSS_MARGIN_S < version < loss["at"] <= event["at"]
            for loss in self._record.events["tail lost"]
        )

    def _was_removed_since(self, event, version):
        """A publisher keeps nothing of a removed view from before that view's last result."""
        view = event["view"]
        return any(
            view not in era.views and era.after <= event["at"]
            and any(version <= decided <= era.after for decided in self._decided_at[view])
            for era in self._record.eras
        )

    def _results_after(self, event, version):
        """How many newer results there were when the notice arrived."""
        decided_at = self._decided_at[event["view"]]
        by = event["at"] + self._tolerance_s
        return sum(other > version and at <= by for other, at in decided_at.items())

    def _may_have_two_beginnings(self, event):
        """Only a connection that was dialed before the client had a version begins on its own."""
        return event["at"] <= self._began_at.get(event["screen"], 0) + CONNECTING_S
