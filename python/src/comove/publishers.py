"""Requests to the publishers' HTTP interface."""

import contextlib
import http.client
import itertools
import json
import ssl
import time
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlencode

from comove.cluster import Cluster
from comove.error import Error, Refused
from comove.head import ask_for_head

Document = dict[str, Any]
PATIENCE_S = 30
ASKING_PERIOD_S = 1
"""While a view stands still, the main log is asked this often whether it was added too late."""
MAX_OVERWRITES = 200
"""How often a change starts again because another came between its reading and its writing."""
PAGE_STEPS = 3600
"""The longest range of sizes that a publisher gives in one answer."""


class Publishers:
    """Asks one publisher over one connection, and moves to the next if that fails or is busy."""

    def __init__(self, cluster: Cluster) -> None:
        if not cluster.publishers:
            raise Error("the cluster has no publisher")
        tls = cluster.tls()
        self._pin = {"cluster": cluster.id} if cluster.id else {}
        self._headers = {"Authorization": f"Bearer {cluster.view_token}"} if tls else {}
        self._turns = itertools.cycle([
            http.client.HTTPSConnection(host, port, timeout=PATIENCE_S / 3, context=tls)
            if tls
            else http.client.HTTPConnection(host, port, timeout=PATIENCE_S / 3)
            for host, port in cluster.publishers
        ])
        self._connection = next(self._turns)
        self._seen = ""

    def get(self, path: str, query: Document) -> Document:
        return self._ask("GET", path, query, None, {})

    def get_csv(self, path: str, query: Document) -> str:
        return str(self.get(path, query | {"format": "csv"})["csv"])

    def post(self, path: str, body: Document) -> Document:
        """For a question that is too long for a query."""
        return self._ask("POST", path, {}, json.dumps(body), {})

    def patch(self, path: str, body: Document) -> Document:
        """As `change`, for one of a series whose answers give the catalog's revision."""
        answer = self.change("PATCH", path, body, {}, among_many=True)
        self._seen = str(answer["revision"])
        return answer

    def change(
        self, method: str, path: str, body: Document | None, headers: dict[str, str],
        *, among_many: bool = False,
    ) -> Document:
        """The change must be safe to repeat. It is void if it arrives after a later one.
        `among_many` saves a request if the last changes were of other things."""
        # A number may be one of NumPy's.
        text = None if body is None else json.dumps(body, default=lambda number: number.item())
        races = 0
        seen = self._seen if among_many else ""
        while True:
            self._seen = seen = seen or str(self.get("views", {"limit": 1})["revision"])
            try:
                return self._ask(method, path, {}, text, headers | {"Seen-Revision": seen})
            except Refused as refusal:
                if refusal.cause != "overtaken" or (races := races + 1) > MAX_OVERWRITES:
                    raise
                seen = str(refusal.revision or "")

    def overwrite(self, method: str, path: str, body: Document | None) -> Document:
        """Changes what is at `path`, on the condition that it is as it was last seen. So a copy
        that a paused publisher takes later cannot undo a newer change."""
        races = 0
        while True:
            revision = 0
            try:
                revision = self.get(path, {})["revision"]
            except Refused as refusal:
                if refusal.status != 404:
                    raise
            # A drop of nothing is sent too, since it voids earlier requests that are on their way.
            creates = not revision and method == "PUT"
            condition = {"If-None-Match": "*"} if creates else {"If-Match": f'"{revision}"'}
            try:
                return self.change(method, path, body, condition)
            except Refused as refusal:
                if refusal.cause != "changed" or (races := races + 1) > MAX_OVERWRITES:
                    raise

    def _ask(
        self, method: str, path: str, query: Document, body: str | None, headers: dict[str, str]
    ) -> Document:
        target = f"/v1/{path}?{urlencode(self._pin | query, doseq=True)}"
        deadline = time.monotonic() + PATIENCE_S
        while True:
            place = f"{self._connection.host}:{self._connection.port}"
            try:
                self._connection.request(method, target, body, self._headers | headers)
                response = self._connection.getresponse()
                content = response.read()
                if response.headers.get_content_type() == "text/csv":
                    return {"csv": content.decode()}
                answer: Document = json.loads(content or "{}")
                if response.status < 300:
                    return answer
                is_final = response.status < 500 and "Retry-After" not in response.headers
                trouble: Error = Refused(f"{place}: {answer.get('reason', response.reason)}",
                                         response.status, answer.get("cause", ""), not is_final,
                                         answer.get("book", ""), answer.get("revision", 0))
            except (OSError, ValueError, http.client.HTTPException) as error:
                trouble = Error(f"{place}: {error}")
                is_final = isinstance(error, ssl.SSLCertVerificationError)
            if is_final or time.monotonic() > deadline:
                raise trouble
            self._connection.close()
            self._connection = next(self._turns)
            time.sleep(0.2)

    def close(self) -> None:
        self._connection.close()


class AwaitedResults:
    """The results that a line of history leads to."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._step_s = 0  # The log's, since a Cluster that is given by its addresses has none.
        self._unplaced: list[tuple[list[int], bool, int]] = []  # Sent before that was known.
        self._span_ns: list[int] = []
        self._history_ns = 0  # The newest time before the line went live.
        # Those that hold its history, counted from 1970, with a bit for each step that has a quote.
        self._pages: dict[int, int] = {}
        self._first_step = self._newest_step = 0
        self._behind: set[int] = set()  # The steps since the history last had its newest one.

    def note(self, times_ns: list[int], is_history: bool, step_s: int) -> None:
        """`step_s` is 0 until the line is open."""
        self._unplaced.append((times_ns, is_history, time.time_ns()))
        if step_s:
            self._place_all(step_s)

    def _place_all(self, step_s: int) -> None:
        self._step_s = step_s
        for sent in self._unplaced:
            self._place(*sent)
        self._unplaced.clear()

    def _place(self, times_ns: list[int], is_history: bool, sent_ns: int) -> None:
        """A window that has yet to close is left out, since that may take a whole step."""
        step_ns = self._step_s * 10**9
        open_from = sent_ns // step_ns * step_ns
        if not (times := list(filter(open_from.__gt__, times_ns))):
            return
        self._span_ns = [min(self._span_ns + times), max(self._span_ns + times)]
        if is_history:
            self._history_ns = self._span_ns[1]
            for step, _ in itertools.groupby(map(step_ns.__rfloordiv__, times)):
                if step < self._newest_step:
                    self._behind.add(step)
                    continue
                # Strays from before the history, as any line may have, are only late quotes.
                if len(self._behind) == 1 and min(self._behind) < self._first_step:
                    self._behind.clear()
                self._first_step = min(self._first_step or step, step, *self._behind)
                self._newest_step = step
                self._count(step)

    def _count(self, *steps: int) -> None:
        """Takes these, and those that are behind, for the history's."""
        for step in *steps, *self._behind:
            page, bit = divmod(step, PAGE_STEPS)
            self._pages[page] = self._pages.get(page, 0) | 1 << bit
        self._behind.clear()

    def history(self) -> Iterator[list[int]]:
        """The versions that its quotes are of, a page at a time."""
        for page, bits in sorted(self._pages.items()):
            yield [(page * PAGE_STEPS + bit + 1) * self._step_s
                   for bit in range(PAGE_STEPS) if bits >> bit & 1]

    def wait(self, step_s: int) -> None:
        """Until every view has a result after the newest quote. Raises Error if they stand still
        or have jumped over a version of the history, or if no publisher answers."""
        self._place_all(step_s)
        self._count()
        cluster = self._cluster
        may_see = cluster.publishers and (cluster.view_token or not cluster.authority)
        if not self._span_ns or not may_see:
            return
        try:
            with contextlib.closing(Publishers(cluster)) as publishers:
                for view in publishers.get("cluster", {})["views"]:
                    self._wait_for(publishers, view["name"])
                    self._require_no_jump(publishers, view["name"])
            self._wait_for_lists()
        except Error as error:
            raise Error(f"the quotes are stored, but not all results are in: {error}") from None

    def _version(self, time_ns: int) -> int:
        return (time_ns // (self._step_s * 10**9) + 1) * self._step_s

    def _require_no_jump(self, publishers: Publishers, view: str) -> None:
        step = self._step_s
        first, last = self._version(self._span_ns[0]), self._version(self._history_ns)
        jumps: list[Document] = []
        for page in sorted(self._pages):
            start = (page * PAGE_STEPS + 1) * step
            span = {"from": max(first, start), "to": min(last, start + (PAGE_STEPS - 1) * step)}
            if span["from"] > 0:
                gaps = publishers.get("sizes", {"view": view} | span)["gaps"]
                jumps += [gap for gap in gaps if gap["cause"] == "never computed"]
        if jumps:
            versions = sum((gap["to"] - gap["from"]) // step + 1 for gap in jumps)
            raise Error(f"the cluster has jumped over {versions} of the versions "
                        f"{jumps[0]['from']} to {jumps[-1]['to']} in view {view}")

    def _wait_for_lists(self) -> None:
        """List views are private, so the log tells of them only together."""
        first, last = map(self._version, self._span_ns)
        reached, moved_at = 0, time.monotonic()
        while not (head := ask_for_head(self._cluster)).version or 0 < head.lists_reached < last:
            if head.lists_reached > reached:
                reached, moved_at = head.lists_reached, time.monotonic()
            elif time.monotonic() - moved_at > PATIENCE_S:
                raise Error(f"for {PATIENCE_S} s no list view is known to have come nearer {last}")
            time.sleep(0.05)
        if first <= head.lists_jumped <= self._version(self._history_ns):
            raise Error(f"a list view has jumped over versions up to {head.lists_jumped}")

    def _wait_for(self, publishers: Publishers, view: str) -> None:
        step = self._step_s
        first, last = map(self._version, self._span_ns)
        reached, moved_at = 0, time.monotonic()
        asked_at = moved_at
        while (extent := publishers.get("range", {"view": view}))["in_force"]:
            if (newest := extent["last"] or 0) >= last:
                return
            if newest != reached:
                reached, moved_at = newest, time.monotonic()
            elif time.monotonic() - moved_at > PATIENCE_S:
                raise Error(f"view {view} has stood still for {PATIENCE_S} s, and versions "
                            f"{max(first, newest + step)} to {last} have none yet")
            elif time.monotonic() > max(moved_at, asked_at) + ASKING_PERIOD_S:
                head, asked_at = ask_for_head(self._cluster), time.monotonic()
                if view in head.new_views and head.version >= last:
                    return
            time.sleep(0.05)
