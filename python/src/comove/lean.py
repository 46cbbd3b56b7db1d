"""The lean stream, whose results give their groups as edits of the result before."""

from typing import Any


class LeanReader:
    """Makes the results of one connection whole."""

    def __init__(self) -> None:
        self._version: int | None = None
        self._members: dict[int, list[str]] = {}

    def read(self, message: dict[str, Any]) -> dict[str, Any]:
        """Raises ValueError or LookupError if the connection must be given up."""
        if message["type"] != "result":
            return message
        base = message.pop("base", None)
        if base not in (None, self._version):
            raise ValueError(f"a result builds on {base}, which was not the result before it")
        old = {} if base is None else self._members
        for group in message["groups"]:
            if "edits" in group:
                group["members"] = _apply(old[group["id"]], group.pop("edits"))
        self._version = message["version"]
        # Copies, because the caller may change the lists that it is given.
        self._members = {group["id"]: list(group["members"]) for group in message["groups"]}
        return message


def _apply(old: list[str], edits: list[int | str]) -> list[str]:
    members: list[str] = []
    at = 0
    for edit in edits:
        if isinstance(edit, str):
            members.append(edit)
            continue
        if edit > 0:
            members += old[at:at + edit]
        at += abs(edit)
    if at > len(old):
        raise ValueError("an edit passes the end of the members")
    return members
