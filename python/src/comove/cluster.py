"""What a client needs from the cluster file."""

import os
import ssl
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from comove.error import Error

FORMAT = 1


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


@dataclass(frozen=True)
class Cluster:
    """Where a cluster is and how to get in. A subscriber needs only `publishers`."""

    id: str = ""
    gateways: tuple[Address, ...] = ()
    publishers: tuple[Address, ...] = ()
    """With their HTTP ports."""
    step_s: int = 1
    authority: str = field(default="", repr=False)
    """PEM text. Without it there is no TLS."""
    feed_token: str = field(default="", repr=False)
    view_token: str = field(default="", repr=False)

    @staticmethod
    def load(path: str | os.PathLike[str]) -> "Cluster":
        """Reads a cluster file, its authority, and those client tokens that can be read."""
        file = Path(path)
        try:
            document = tomllib.loads(file.read_text(encoding="utf-8"))
            if document.get("format") != FORMAT:
                raise ValueError(f"this package reads cluster files that say format = {FORMAT}")
            files = {key: file.parent / at for key, at in document.get("credentials", {}).items()}
            return Cluster(
                id=document["id"],
                gateways=tuple(_addresses(document, "gateway", "port")),
                publishers=tuple(_addresses(document, "publisher", "http_port")),
                step_s=document.get("settings", {}).get("step", 1),
                authority=files["authority"].read_text() if files else "",
                feed_token=_read_token(files.get("feed_token")),
                view_token=_read_token(files.get("view_token")),
            )
        except KeyError as key:
            raise Error(f"{file}: the key {key} is missing") from None
        except (OSError, ValueError, TypeError, AttributeError) as error:
            raise Error(f"{file}: {error}") from error

    def tls(self) -> ssl.SSLContext | None:
        """A context that trusts the cluster's authority alone, or None for a plain cluster."""
        if not self.authority:
            return None
        context = ssl.create_default_context(cadata=self.authority)
        # An authority that `comove plan` made has signed only the certificate that all nodes
        # share, so that proves a node at any address. Any other must have named the host.
        subjects = [str(authority["subject"]) for authority in context.get_ca_certs()]
        context.check_hostname = not subjects or not all(
            "('commonName', 'comove authority " in subject for subject in subjects
        )
        return context


def as_cluster(cluster: Cluster | str | os.PathLike[str]) -> Cluster:
    return cluster if isinstance(cluster, Cluster) else Cluster.load(cluster)


def _addresses(document: dict[str, Any], role: str, port_key: str) -> Iterator[Address]:
    for table in document["nodes"]:
        if table["role"] == role:
            for host in table["hosts"]:
                for offset in range(table.get("per_host", 1)):
                    yield Address(host, table[port_key] + offset)


def _read_token(file: Path | None) -> str:
    return file.read_text().strip() if file and os.access(file, os.R_OK) else ""
