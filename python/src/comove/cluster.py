"""What a client needs from the cluster file."""

import os
import ssl
import stat
import tomllib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

from comove.error import Error

FORMATS = (1, 2)
"""A cluster file with sites says the second."""


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Site(NamedTuple):
    """A group of gateways that stores some feed lines."""

    name: str
    lines: tuple[str, ...]
    """Each is a line's name, or the start of names and then a star."""
    gateways: tuple[Address, ...]

    def closeness(self, line: str) -> int:
        """0 if the site does not list the line, and otherwise higher the closer an entry is."""
        if line in self.lines:
            return len(line) + 2
        stems = (entry[:-1] for entry in self.lines if entry.endswith("*"))
        return max((len(stem) + 1 for stem in stems if line.startswith(stem)), default=0)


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
    sites: tuple[Site, ...] = ()
    zones: Mapping[str, str] = field(default_factory=dict, hash=False)
    """By host. The hosts of a zone may fail together."""
    file: str = field(default="", compare=False)
    """The one that it was loaded from, if any."""
    views: tuple[str, ...] = field(default=(), compare=False)
    """The whole market's views that the file names."""

    @staticmethod
    def load(path: str | os.PathLike[str]) -> "Cluster":
        """Reads a cluster file, its authority, and those client tokens that can be read."""
        file = Path(path)
        try:
            document = tomllib.loads(file.read_text(encoding="utf-8"))
            if document.get("format") not in FORMATS:
                raise ValueError("this package reads cluster files that say format = 1 or 2")
            files = {key: file.parent / at for key, at in document.get("credentials", {}).items()}
            return Cluster(
                id=document["id"],
                gateways=tuple(_addresses(document, "gateway", "port")),
                publishers=tuple(_addresses(document, "publisher", "http_port")),
                step_s=document.get("settings", {}).get("step", 1),
                authority=_read_authority(files["authority"]) if "credentials" in document else "",
                feed_token=_read_token(files.get("feed_token")),
                view_token=_read_token(files.get("view_token")),
                sites=tuple(_read_site(document, table) for table in document.get("sites", ())),
                zones={host: table["name"]
                       for table in document.get("zones", ()) for host in table["hosts"]},
                file=str(file.absolute()),
                views=tuple(view["name"] for view in document.get("views", [{"name": "default"}])),
            )
        except KeyError as key:
            raise Error(f"{file}: the key {key} is missing") from None
        except (OSError, ValueError, TypeError, AttributeError) as error:
            raise Error(f"{file}: {error}") from error

    def for_line(self, line: str) -> "Cluster":
        """The cluster as the line's producer sees it, with the gateways that store the line."""
        closest = max((site.closeness(line) for site in self.sites), default=0)
        if closest == 0:
            return self
        sharers = [site for site in self.sites if site.closeness(line) == closest]
        digits = line[len(line.rstrip("0123456789")):]
        site = sharers[(int(digits) - 1 if digits else sum(line.encode())) % len(sharers)]
        return replace(self, id=f"{self.id}/{site.name}", gateways=site.gateways, sites=())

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


def _read_site(document: dict[str, Any], table: dict[str, Any]) -> Site:
    gateways = _addresses(document, "gateway", "port", table["name"])
    return Site(table["name"], tuple(table["lines"]), tuple(gateways))


def _addresses(
    document: dict[str, Any], role: str, port_key: str, site: str = ""
) -> Iterator[Address]:
    for table in document["nodes"]:
        if table["role"] == role and table.get("site", "") == site:
            for host in table["hosts"]:
                for offset in range(table.get("per_host", 1)):
                    yield Address(host, table[port_key] + offset)


def _read_authority(file: Path) -> str:
    """Empty text would mean a plain cluster, and the tokens would go out unencrypted."""
    text = file.read_text()
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
    except (ssl.SSLError, ValueError, TypeError):
        raise ValueError(f"{file} is not PEM") from None
    return text


def _read_token(file: Path | None) -> str:
    if not file or not os.access(file, os.R_OK):
        return ""
    if os.name == "posix" and file.stat().st_mode & stat.S_IRWXO:
        raise ValueError(f"{file} is open to every user; run: chmod o= {file}")
    return file.read_text().strip()
