"""Holds a record against each promise."""

import collections
import http.client
import json
import subprocess
import tempfile
from decimal import Decimal

from recorder import as_row
from source import SECOND, Quote


class Checker:
    def __init__(self, binary, cluster, record):
        self.binary, self.cluster, self.record = binary, cluster, record
        self.breaches, self.counts = collections.defaultdict(list), collections.Counter()
        self.shown = [(at, message) for messages in record.screens.values()
                      for at, message in messages if message["type"] == "result"]
        self.results = {message["version"]: message for _, message in self.shown}
        self.digests = {(message["version"], message["digest"])
                        for messages in record.screens.values()
                        for _, message in messages if "digest" in message}

    def run(self):
        """Prints the verdict, and returns whether all is well."""
        versions = self.durable()
        self.faithful(versions)
        self.replayable()
        self.ordered()
        self.one_answer()
        self.true()
        self.timely()
        for wanted in ("acknowledged", "versions", "digests replayed", "graphs checked"):
            if not self.counts[wanted]:
                self.breaches["nothing to judge"].append(wanted)
        print(dict(self.counts))
        for promise, cases in self.breaches.items():
            print(f"BREACH {promise}: {len(cases)}:", *cases[:6], sep="\n    ")
        print("VERDICT:", "FAILED" if self.breaches else "every promise held", flush=True)
        return not self.breaches

    def comove(self, *arguments):
        done = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True,
                              timeout=120, check=False)
        if done.returncode:
            self.breaches["a command failed"].append(f"{arguments[:2]}: {done.stderr[-300:]}")
        return done.stdout.splitlines()

    def durable(self):
        """Returns the version that each stored quote first counted for."""
        stored, versions = collections.Counter(), {}
        for row in self.comove("export", "quotes", "--cluster", self.cluster.path)[1:]:
            time, symbol, bid, ask, version = row.split(",")
            key = int(time), symbol, int(Decimal(bid) * SECOND), int(Decimal(ask) * SECOND)
            stored[key] += 1
            versions[key] = int(version or 2**62)
        sent = {quote[1:] for each in self.record.producers for quote in each.quotes}
        for key, copies in stored.items():
            if copies > 1 or key not in sent:
                self.breaches["stored twice" if key in sent else "never sent"].append(key)
        for each in self.record.producers:
            if not each.ended:
                self.breaches["a producer stopped"].append(f"{each.line}: {each.answered} of "
                                                           f"{len(each.quotes)}, {each.errors}")
            for i, quote in enumerate(each.quotes[: each.answered]):
                self.counts["refused" if i in each.refused else "acknowledged"] += 1
                if i in each.refused and quote.time > 10**16:
                    self.breaches["refused without cause"].append(quote)
                elif i not in each.refused and quote[1:] not in stored:
                    self.breaches["acknowledged and lost"].append(quote)
        return versions

    def faithful(self, versions):
        """A line is named if the last quote of a symbol in one of the window's steps was not in
        time. A result that names none has the digest that the sources give as a file."""
        window = self.cluster.file["settings"]["window"]
        for line in self.record.moving:
            lasts = {(quote.time // SECOND + 1, quote.symbol): quote
                     for quote in self.record.sources[line]}
            flawed = {step for (step, _), quote in lasts.items() if versions.get(quote[1:]) != step}
            for version, result in self.results.items():
                steps = flawed.intersection(range(version - window, version + 1))
                self.counts["lines that must be named"] += bool(steps)
                if steps and not self.names(result, line):
                    self.breaches["a line is hidden"].append((line, version, sorted(steps)))
        with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
            quotes = [quote for line in self.record.moving for quote in self.record.sources[line]]
            file.write("ts,symbol,bid,ask\n")
            file.writelines(map(as_row, sorted(quotes, key=Quote.time.__get__)))
            file.flush()
            flags = [f"--{key.replace('_', '-')}={self.cluster.file['settings'][key]}"
                     for key in ("window", "min_moves", "max_gap")]
            as_file = self.replay(file.name, *flags)
        for version, digest in self.digests:
            result = self.results.get(version)
            if result and not any(self.names(result, line) for line in self.record.moving):
                self.counts["digests as the file's"] += 1
                if as_file.get(version, digest) != digest:
                    self.breaches["unlike the file"].append(version)

    def names(self, result, line):
        named = {*result.get("missing_lines", []), *result.get("late_quotes", {})}
        return line in named or f"site.{self.cluster.site_of(line)}" in named

    def replay(self, *arguments):
        results = map(json.loads, self.comove("replay", *arguments, "--json", "--threads", 1))
        return {each["version"]: each["digest"] for each in results if "digest" in each}

    def replayable(self):
        replayed = self.replay("--cluster", self.cluster.path)
        for version, digest in self.digests:
            self.counts["digests replayed"] += 1
            if replayed.get(version) != digest:
                self.breaches["replay"].append(f"{version}: {digest}, not {replayed.get(version)}")

    def ordered(self):
        for screen, messages in self.record.screens.items():
            last = None
            for _, message in messages:
                if message["type"] == "rewound":
                    self.breaches["rewound"].append(f"screen {screen} after {last}")
                if message["type"] not in ("result", "skipped"):
                    continue
                first = message.get("version") or message["from"]
                if last is not None and first != last + 1:
                    self.breaches["order"].append(f"screen {screen}: {first} after {last}")
                last = message.get("version") or message["to"]
                if message["type"] == "skipped":
                    self.counts["skipped: " + message["reason"]] += last - first + 1

    def timely(self):
        """A result has 0.3 s from its writing to its reading, beside the recorder's own stalls."""
        for at, result in self.shown:
            written = result["version"] + result["age_ms"] / 1000
            age = at - result["version"] - sum(max(min(end, at) - max(begin, written), 0)
                                               for begin, end in self.record.stalls)
            if not result["late"] and (result["age_ms"] > 2000 or age > 2.3):
                self.breaches["timely"].append(
                    f"{result['version']} said {result['age_ms']} ms, but took {age:.1f} s")
        self.counts["longest own stall, ms"] = round(1000 * max(
            (end - begin for begin, end in self.record.stalls), default=0))

    def one_answer(self):
        def answer(result):
            return [result.get(key) for key in ("groups", "missing_lines", "late_quotes")]

        for _, result in self.shown:
            if answer(result) != answer(self.results[result["version"]]):
                self.breaches["two answers"].append(result["version"])
        for address in self.cluster.addresses("publisher", port="http_port"):
            link = (http.client.HTTPSConnection(*address, context=self.cluster.tls, timeout=20)
                    if self.cluster.tls else http.client.HTTPConnection(*address, timeout=20))
            for version, result in self.results.items():
                link.request("GET", f"/v1/results/{version}",
                             headers={"Authorization": f"Bearer {self.cluster.view_token}"})
                if answer(found := json.load(link.getresponse())) != answer(result):
                    self.breaches["history"].append(f"{version} at {address}: {str(found)[:150]}")
        self.counts["versions"] = len(self.results)

    def true(self):
        for version in [each for each in sorted(self.results) if self.results[each]["groups"]][::3]:
            names, links = {}, collections.defaultdict(set)
            for words in map(str.split, self.comove("export", "graph", "--cluster",
                                                    self.cluster.path, "--version", version)):
                if words[:2] == ["c", "v"] and len(words) == 4:
                    names[words[2]] = words[3]
                elif words[0] == "e":
                    links[names[words[1]]].add(names[words[2]])
                    links[names[words[2]]].add(names[words[1]])
            self.counts["graphs checked"] += 1
            taken = set()
            for group in self.results[version]["groups"]:
                members = set(group["members"])
                if set.intersection(*(links[each] | {each} for each in members)) - taken != members:
                    self.breaches["not a maximal clique"].append(f"{version}: {group['id']}")
                taken |= members
