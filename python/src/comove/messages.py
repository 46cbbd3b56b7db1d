"""What a subscriber receives. docs/api.md describes each field."""

from dataclasses import dataclass, fields
from typing import Any


@dataclass(frozen=True)
class Group:
    id: int
    since: int
    members: list[str]
    mean_correlation: float
    return_bp: float
    quiet: list[str]


@dataclass(frozen=True)
class Result:
    """The groups of one version. `late` and `age_ms` are as of its delivery to the caller."""

    view: str
    version: int
    step: int
    threshold: float
    late: bool
    age_ms: int
    warming_up: bool
    instruments: int
    edges: int
    digest: str
    searchers: int
    missing_lines: list[str]
    groups: list[Group]
    notice: str = ""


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


Message = Result | Skipped | Stale


def parse_result(document: dict[str, Any]) -> Result:
    groups = [Group(**_known(Group, group)) for group in document["groups"]]
    values: dict[str, Any] = _known(Result, document) | {"groups": groups}
    return Result(**values)


def _known(kind: type, document: dict[str, Any]) -> dict[str, Any]:
    """Leaves out the fields that a newer cluster has added."""
    return {field.name: document[field.name] for field in fields(kind) if field.name in document}
