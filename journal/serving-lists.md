# Serving a thousand list views

**Problem.** A publisher followed every view, kept an hour of outlines for each, copied a map of all of them for each
result, and chose the next screens to write to by looking at every group of screens. With eight views that is nothing. With a
thousand it is a million steps a second on each screen thread, and some 3 GB. The API took no body, and knew no owners.

## Choices

| Question | Chosen | Turned down, unbuilt |
|---|---|---|
| Whose is a name? | Each user's own. The cluster knows a view as `NAME@OWNER`, and in an open cluster as `NAME`. | One space of names: a refused `PUT` would tell that a private name is taken. Finding a shared view by its bare name: anyone could then put a view in front of another's dropped one. |
| Who reads a dropped view? | Its owner, whom the id names | Its last sharers: the log keeps definitions, but a later unsharing changes no definition. |
| Reading one's own change | Each request that names a list view first hears from most gateways. Requests that come meanwhile share the next round. | Only on a miss: an unsharing or a drop would be honoured late. |
| What is followed? | What a request or a stream has named in the last 10 s, starting with 16 results | Everything: each publisher would do all the work, so more publishers would not help. |
| The bulletin | A vector of pointers by slot, issued once for each 24 results or turn of the loop. A group of screens whose pointer has not changed is looked at only ten times a second. Due rounds are kept in order. | A bulletin for each result |
| Forms | Always whole, since a list's graph is known with its groups | A `graph` message too, which would double the writes for nothing |
| Many views on a connection | One ordinary subscription for each, which take turns, with `for` in each message | Messages that change the set. Resuming has to work anyway, and so does the job. |
| Changes | One at a time at each publisher, decided again after a conflict | Side by side: each is conditional on the room, so all but one would fail. |
| A refused body | Read and dropped for up to 2 s | Closing: a client that is still sending gets a reset, and never the 413. |

A new watch may take a moment to load. For its first second a stream says nothing rather than `stale`, and `/v1/latest` waits.

## What a share opens

At first a share opened all of a name's history. A tester dropped a private view, made another of that name and shared it, and the colleague read the
first one's symbols. Taking a secret name off a list before sharing it did the same.

| Rule | Verdict |
|---|---|
| Others read only the present definition's results | Every edit would take a team's history away. |
| One date for the view, moved by each new share | Sharing with one more would take it from the rest. |
| Each share keeps the version after which the list of its time began | Chosen. It is a version and not a definition, since ranges, cursors and cached outlines go by versions. |

The price is that a new definition's immediate result, of a version that had closed already, is its owner's alone.

## What is missing

- A group's detail in a list view is made from the whole market's tape, which each question copies. Thousands of browsers that
  ask for followers of a thousand views have not been played.
- The simulator's screens follow only whole-market views. List views' streams run in the simulated world against a stand-in log,
  and on real processes.
- `comove screens` opens a connection for each screen and view, and does not use `views=`.
