"""Whether results named as overdue the steady lines that had paused, and no others."""

from bisect import bisect_right

from faults.line import SECOND
from reference.returns import NEVER

# spec/sealing.md's limits: a steady line's longest gap, and how long its next quote is waited for.
LONGEST_GAP_S = 1.5
HICCUP_S = 0.5
STALL_S = 4
# A line's gap is an average, which has forgotten an earlier pause after this long.
STEADY_S = 15


class Overdue:
    """Every line of a record quotes many times a second, or not at all."""

    def __init__(self, record):
        self._record = record
        self._counted = _newest_stamps(record, record.closing_quotes)
        self._filed = _newest_stamps(record, record.closing_quotes_as_file)

    def breaches(self):
        for result in self._record.standing_answers():
            version, named = result["version"], set(result.get("overdue_lines", ()))
            sealed_at = version + result["stages_ms"]["sealed"] / 1000
            running = {line["name"] for line in result["lines"]} - set(result["silent_lines"])
            for line in named:
                if line not in running or not self._was_waited_for(line, version, sealed_at):
                    yield f"{version} calls {line} overdue, which it was not"
            for line in running.intersection(self._record.run["lines"]) - named:
                if line not in result["missing_lines"] and self._pauses(line, version, sealed_at):
                    yield f"{version} does not say that {line} is overdue"

    def _was_waited_for(self, line, version, sealed_at):
        """A line that is not missing holds up the seal until its next quote is long overdue."""
        before, _ = _split(self._counted.get(line, []), version)
        patience_s = STALL_S - HICCUP_S if _is_steady(before) else HICCUP_S
        return bool(before) and sealed_at - before[-1][1] >= patience_s

    def _pauses(self, line, version, sealed_at):
        """Whether the source had no quote from when one was due until the seal, and went on later.

        Only a pause of the source counts. A producer that restarts has yet to show its pace.
        """
        before, after = _split(self._filed.get(line, []), version)
        return (
            _is_steady(before) and before[-1][1] + LONGEST_GAP_S < version
            and bool(after) and after[0][0] - self._record.rules.step > sealed_at
        )


def _newest_stamps(record, quotes):
    """By line, each version for which it has a usable quote, and the newest one's time."""
    usable = quotes[quotes.ts > NEVER]
    lines = usable.symbol.map({symbol: record.line_of(symbol) for symbol in usable.symbol.unique()})
    return {
        line: list((rows.groupby("version").ts.max() / SECOND).items())
        for line, rows in usable[["version", "ts"]].groupby(lines)
    }


def _split(stamps, version):
    place = bisect_right(stamps, version, key=lambda each: each[0])
    return stamps[max(0, place - STEADY_S - 1):place], stamps[place:place + 1]


def _is_steady(stamps):
    """Whether these have a quote in each of the last STEADY_S seconds before the newest."""
    return len(stamps) > STEADY_S and stamps[-1][0] - stamps[0][0] == STEADY_S
