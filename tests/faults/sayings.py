"""Judges what the publishers derive from results: events, charts, related names and followers."""

import json

from reference import Series, answers


class Sayings:
    def __init__(self, record, returns):
        self._record, self._returns = record, returns
        self._results = {
            (result["view"], result["version"]): result for result in record.standing_answers()
        }

    def breaches(self):
        # Publishers that differ are another check's business, so each answer is judged once.
        distinct = {
            json.dumps(summary["body"]): summary for summary in self._record.events["summary"]
            if summary["status"] == 200
        }
        for summary in distinct.values():
            try:
                self._check(summary["subject"], summary["body"])
            except (AssertionError, KeyError, StopIteration) as error:
                yield f"{summary['path']}: {error!r}"

    def _check(self, subject, body):
        if subject == "events":
            for event in body["events"]:
                self._check_event(body["view"], event)
        elif subject != "sizes" and (result := self._results.get((body["view"], body["version"]))):
            era = self._record.era(result["version"])
            returns = era.narrowed(self._returns, body["view"], result)
            series = Series(returns, result["version"], era.views[body["view"]])
            if subject == "detail":
                answers.check_detail(series, body)
            elif subject == "related":
                answers.check_related(series, result, body)
            else:
                answers.check_followers(series, result, body)

    def _check_event(self, view, event):
        listing = self._results.get((view, event["listed_at"]))
        if listing is None:  # It is from before the recording began.
            return
        group = next(group for group in listing["groups"] if group["id"] == event["id"])
        era, subject = self._record.era(event["version"]), {"groups": [group], **event}
        returns = era.narrowed(self._returns, view, subject, answers.HINDSIGHT)
        answers.check_event(returns, era.views[view], event, group)
