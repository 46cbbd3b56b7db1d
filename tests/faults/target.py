"""The cluster under test, as a client that holds its cluster file sees it."""

import copy
import http.client
import json
import re
import ssl
import subprocess
import tomllib
from pathlib import Path

from support import BINARY


class Target:
    binary = BINARY  # The program of every client that is started from now on.

    def __init__(self, file):
        self.file = Path(file)
        self._document = tomllib.loads(self.file.read_text())
        self.id = self._document["id"]
        self.views = self._document["views"]
        self.sites_by_line = {
            line: site["name"] for site in self._document.get("sites", []) for line in site["lines"]
        }
        self.gateways = self.addresses("port", "gateway")
        self.publishers = self.addresses("http_port", "publisher")
        self._credentials = self._document.get("credentials")
        self.tls = None
        if self._credentials:
            self.tls = ssl.create_default_context(cadata=self.credential("authority"))
        self.headers = {"Authorization": f"Bearer {self.credential('view_token')}"}

    def for_line(self, line):
        """As the line's producer sees it. Only lines that a site lists by name are found there."""
        seen = copy.copy(self)
        if site := self.sites_by_line.get(line):
            seen.id, seen.gateways = f"{self.id}/{site}", self.addresses("port", "gateway", site)
        return seen

    def addresses(self, port_key, role=None, site=None):
        return [
            (host, table[port_key] + offset)
            for table in self._document["nodes"]
            if port_key in table and role in (None, table["role"])
            if role is None or table.get("site") == site
            for host in table["hosts"]
            for offset in range(table.get("per_host", 1))
        ]

    def credential(self, key):
        if not self._credentials:
            return ""
        return (self.file.parent / self._credentials[key]).read_text().strip()

    def command(self, *arguments):
        return [str(word) for word in (self.binary, *arguments, "--cluster", self.file)]

    def attempt(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a command that a fault may defeat."""
        return subprocess.run(self.command(*arguments), capture_output=True, text=True, timeout=180)

    def json_lines(self, *arguments, check=True):
        done = subprocess.run(
            self.command(*arguments, "--json"), stdout=subprocess.PIPE, check=check, timeout=1800
        )
        return [json.loads(line) for line in done.stdout.splitlines()]

    def apply(self, views=None, **settings):
        """Edits an operator's copy of the file and applies it. Returns what is then in force."""
        self.views = views or self.views
        self._document["settings"] |= settings
        tables = [("[settings]", self._document["settings"])]
        tables += [("[[views]]", view) for view in self.views]
        others = re.sub(r"(?ms)^\[(settings|\[views\])\].*?(?=^\[)", "", self.file.read_text())
        edited = self.file.with_name("operator.toml")
        edited.write_text(others + "".join(
            f"{heading}\n" + "".join(f"{key} = {json.dumps(table[key])}\n" for key in table)
            for heading, table in tables
        ))
        # The command also fails, once it has applied them, if the leader has another tuning.
        [applied] = Target(edited).json_lines("settings", "--apply", check=False)
        return applied

    def http(self, address, timeout_s):
        if self.tls:
            return http.client.HTTPSConnection(*address, timeout=timeout_s, context=self.tls)
        return http.client.HTTPConnection(*address, timeout=timeout_s)

    def get(self, connection, path):
        connection.request("GET", path, headers=self.headers)
        response = connection.getresponse()
        return response.status, response.read()


def label(address):
    return "{}:{}".format(*address)
