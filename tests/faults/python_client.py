"""Programs that use the installed Python client, as docs/clients.md tells a user to.

    python_client.py produce LINE TAPE live|history CLUSTER
    python_client.py twin LINE TAPE CLUSTER
    python_client.py subscribe VIEW whole|groups CLUSTER
"""

import dataclasses
import itertools
import json
import signal
import sys
import time

import comove

READ_BYTES = 1 << 20


def _follow(feed, tape, place):
    """The rows of a growing file from `place` on, a piece at a time, each with the place after it.
    SIGTERM means that the file is complete."""
    signals, has_sent = [], False
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    while True:
        is_complete = bool(signals)
        tape.seek(place)
        text = tape.read(READ_BYTES)
        if text := text[:text.rfind(b"\n") + 1]:
            place, has_sent = place + len(text), True
            yield [row.split(",") for row in text.decode().splitlines()], place
        elif is_complete:
            return
        else:
            if has_sent:
                feed.go_live()
            time.sleep(0.003)


def produce(line, path, mode, cluster):
    """Relays a growing file from the stored cursor."""
    with comove.Feed(cluster, line, history=mode == "history") as feed, open(path, "rb") as tape:
        for rows, place in _follow(feed, tape, int(feed.stored_cursor() or len(tape.readline()))):
            times, symbols, bids, asks = zip(*rows)
            feed.send_many(symbols, bids, asks, times_ns=map(int, times), cursor=str(place))


def twin(line, path, cluster):
    """Relays all of a growing file, numbering its rows as `comove feed --twin` does."""
    with comove.Feed(cluster, line, history=True, twin="tape") as feed, open(path, "rb") as tape:
        numbers = itertools.count(1)
        for rows, _ in _follow(feed, tape, len(tape.readline())):
            times, symbols, bids, asks = zip(*rows)
            feed.send_many(symbols, bids, asks, times_ns=map(int, times),
                           numbers=itertools.islice(numbers, len(rows)))


def subscribe(view, form, cluster):
    """Prints each message with the API's names for its fields."""
    for message in comove.subscribe(cluster, view, groups_first=form == "groups"):
        fields = {"type": type(message).__name__.lower(), **dataclasses.asdict(message)}
        fields.pop("stages_ms", None)  # The checker knows the API's own messages by it.
        for group in fields.get("groups", []):
            for mark in "rests_on", "warming_up":
                if not group[mark]:
                    del group[mark]
            for figure in "move_sd", "usual_correlation", "falling", "rising_bp", "falling_bp":
                if group[figure] is None:
                    del group[figure]
        excuse = "not_kept" if fields.pop("not_kept", False) else "graph_missing"
        for optional in "disputed", "overdue_lines":
            if fields.get(optional) == []:
                del fields[optional]
        if isinstance(message, comove.Skipped):
            fields |= {"from": message.first, "to": message.last}
        if fields["type"] == "groups":
            fields["type"] = "result"
        if isinstance(message, comove.Graph) and message.digest is None:
            fields = {"type": "graph", "version": message.version, excuse: True}
        print(json.dumps(fields), flush=True)


if __name__ == "__main__":
    {"produce": produce, "twin": twin, "subscribe": subscribe}[sys.argv[1]](*sys.argv[2:])
