"""The package's exception."""


class Error(Exception):
    """Something that trying again will not cure: a bad cluster file, a refusal, a fenced run."""
