"""The package's exceptions."""


class Error(Exception):
    """Something that trying again will not cure: a bad cluster file, a refusal, a fenced run."""


class Refused(Error):
    """A publisher has turned a request down. docs/api.md lists the causes."""

    def __init__(
        self, reason: str, status: int = 0, cause: str = "", may_pass: bool = False,
        book: str = "", revision: int = 0,
    ) -> None:
        super().__init__(reason)
        self.status = status
        self.cause = cause
        self.may_pass = may_pass
        """The publisher is busy or stale, or a restore holds the token."""
        self.book = book
        """Of a batch of trades: the one that it is refused for, if any."""
        self.revision = revision
        """Of an overtaken change: the `Seen-Revision` to send it again with, or 0."""
