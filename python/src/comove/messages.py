"""What a subscriber receives. docs/api.md describes each field."""

from dataclasses import dataclass, field, fields
from typing import Any


@dataclass(frozen=True)
class Group:
    id: int
    since: int
    members: list[str]
    mean_correlation: float
    return_bp: float
    quiet: list[str]
    rests_on: int | None = None
    warming_up: bool = False
    move_sd: float | None = None
    usual_correlation: float | None = None
    """The same members' mean correlation over the result's `usual_days`."""
    falling: list[str] | None = None
    """Only in a residual view: the members on the side that fell. Then each side's move."""
    rising_bp: float | None = None
    falling_bp: float | None = None


@dataclass(frozen=True)
class Event:
    """A group that has `formed`, `grew` or `broke_up`."""

    kind: str
    version: int
    id: int
    listed_at: int
    size_before: int
    size: int
    sample: list[str]
    rests_on: int | None = None


@dataclass(frozen=True)
class LineLag:
    name: str
    lag_ms: int


@dataclass(frozen=True)
class Groups:
    """The groups of one version. `late` and `age_ms` are as of its delivery to the caller."""

    view: str
    version: int
    step: int
    threshold: float
    late: bool
    age_ms: int
    warming_up: bool
    instruments: int
    searchers: int
    missing_lines: list[str]
    groups: list[Group]
    notice: str = ""
    window: int = 0
    too_few_moves: int = 0
    clamped: int = 0
    late_quotes: dict[str, int] = field(default_factory=dict)
    lines: list[LineLag] = field(default_factory=list)
    silent_lines: list[str] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    unaided: bool = False
    disputed: list[int] = field(default_factory=list)
    unmoved_steps: int = 0
    overdue_lines: list[str] = field(default_factory=list)
    stages_ms: dict[str, float] = field(default_factory=dict, compare=False, repr=False)
    history: bool = False
    """`follow` got it from history, and not from the stream."""
    view_id: str = ""
    """This and the next four are a list view's."""
    definition: int | None = None
    proven: bool | None = None
    unknown_symbols: list[str] = field(default_factory=list)
    unknown_count: int = 0
    move_days: int = 0
    usual_days: int = 0
    """How many earlier market days `move_sd` and `usual_correlation` rest on."""
    factors_from: int | None = None
    """In a residual view, the first version of the factors that are in force."""


@dataclass(frozen=True, kw_only=True)
class Result(Groups):
    """A whole result: the groups of one version, and what its graph adds."""

    edges: int
    digest: str


@dataclass(frozen=True)
class Graph:
    """What the graph adds to earlier `Groups`. `edges` and `digest` are None if it could not be
    computed, and also if it is `not_kept`: the publishers have passed over it, and history has it.
    """

    version: int
    edges: int | None = None
    digest: str | None = None
    disputed: list[int] = field(default_factory=list)
    not_kept: bool = False


@dataclass(frozen=True)
class Skipped:
    """No result will come for the versions from `first` to `last`, both included."""

    first: int
    last: int
    reason: str


@dataclass(frozen=True)
class Stale:
    """The last result, if any, is no longer current. The next result ends this state."""

    last_version: int
    reason: str


@dataclass(frozen=True)
class Restored:
    """From `follow`: a restore has voided the results after this version, so forget them. What the
    cluster has now for those versions follows."""

    after: int


Message = Result | Skipped | Stale
GroupsFirstMessage = Groups | Graph | Skipped | Stale


@dataclass(frozen=True)
class Heartbeat:
    """Any other message from a publisher. It is not passed on to the subscriber."""

    time_ms: int | None = None
    """The answer to a probe."""
    view: str = ""
    step: int = 0
    """The view and the step that a `settings` message names."""


def parse_message(document: dict[str, Any]) -> GroupsFirstMessage | Heartbeat:
    match document["type"]:
        case "result" if "graph_pending" in document:
            return Groups(**_result_fields(Groups, document))
        case "graph":
            return Graph(**known_fields(Graph, document))
        case "result":
            return parse_result(document)
        case "skipped":
            return Skipped(document["from"], document["to"], document["reason"])
        case "stale":
            return Stale(document["last_version"], document["reason"])
        case "settings":
            return Heartbeat(view=document["view"], step=document.get("step", 0))
    return Heartbeat(document.get("time_ms"))


def parse_result(document: dict[str, Any]) -> Result:
    return Result(**_result_fields(Result, document))


def _result_fields(form: type[Groups], document: dict[str, Any]) -> dict[str, Any]:
    values = known_fields(form, document)
    for name, kind in (("groups", Group), ("lines", LineLag), ("events", Event)):
        values[name] = [kind(**known_fields(kind, item)) for item in document.get(name, [])]
    return values


def known_fields(kind: type, document: dict[str, Any]) -> dict[str, Any]:
    """Leaves out the fields that a newer cluster has added."""
    return {each.name: document[each.name] for each in fields(kind) if each.name in document}
