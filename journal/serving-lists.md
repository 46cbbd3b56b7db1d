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
| What is followed? | What a request or a stream has named in the last 10 s | Everything: each publisher would do all the work, so more publishers would not help. |
| The bulletin | A vector of pointers by slot, issued once for each 64 results or turn of the loop. A group of screens whose pointer has not changed is looked at only ten times a second. Due rounds are kept in order. | A bulletin for each result |
| Forms | Always whole, since a list's graph is known with its groups | A `graph` message too, which would double the writes for nothing |
| Many views on a connection | One ordinary subscription for each, which take turns, with `for` in each message | Messages that change the set. Resuming has to work anyway, and so does the job. |
| Changes | One at a time at each publisher, decided again after a conflict | Side by side: each is conditional on the room, so all but one would fail. |
| A refused body | Read and dropped for up to 2 s | Closing: a client that is still sending gets a reset, and never the 413. |

A new watch may take a moment to load. For its first second a stream says nothing rather than `stale`, and `/v1/latest` waits.

## At full scale

`bench/end_to_end/firm.py` on a quiet machine of 32 cores with AVX2: `desk`, 1,000 views, 2,000 screens on two links each. These are single runs of 14 windows.

| Calm market, ms | Decided, p50 / p99 | At the screens, p50 / p99 |
|---|--:|--:|
| The publisher encodes on its own thread | 25 / 71 | 82 / 165 |
| On four threads, with no sketches of members in the outlines, and the past read on demand | 24 / 82 | 72 / 117 |

The three changes were not timed apart. The third should not matter once the screens have connected.

**The past.** Each new watch read 15 older results before it gave the newest. When 2,000 screens connected to a busy machine, a gateway's loop did little else:
21% of its samples were a scan of the log's cache from its start, and most of the rest allocation and unpacking. Nearly no screen wants those results.
Now they are read when a screen resumes from before the watch, four views at a time, and are put in front of the channel. The scan starts from the cache's end.
Keeping 16 results of every view in the gateways' memory was not built: each publisher would still encode them all.

**A wrong guess:** that encoding was most of the 57 ms from decision to screen. With four threads 47 are left. The publisher's profile then had 150 µs for each result,
a third of it in `malloc`, so a result is now unpacked on an arena on the stack. The judges' 32 threads also hold every core while the results
cross the gateways, the publishers and the played screens, and acknowledgements take 35 ms at p99.

## State

The p99 misses its goal of 72 ms. The arena, and a cheaper look at unchanged rows of screens, came after the last timing. These were [timed later](lists-after-the-close.md):

- The judges' crews in the idle class, at a niceness of 10, or with three quarters of the cores, so that results pass while others are computed.
- The costliest fifth of the views in descending order, after the cheap ones, so that a judge's hands finish together.
- Eight threads to encode and eight to write, and another allocator: `malloc` is a tenth of a judge's samples and a seventh of a gateway's.

numpy and igraph have been run on `firm.py`'s own views only at 60 views of the `small` market, where they agreed. The figures at 1,000 are of `bench_lists`' mix.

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
