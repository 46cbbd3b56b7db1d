# Events that noise does not raise

## The problem

The list of groups changes all the time without anything happening in the market. In 216 versions
of the demo, an id entered or left the list 174 times in the raw view and 192 times in the
market-neutral one. Events must also be the same on every publisher, including one that started a
second ago.

## The choice

A state machine for each group is the usual way to damp, but its state depends on when it started,
so it would have to be stored in the log. Instead an event is a function of the last 120 steps of
results alone. Hysteresis is recovered by looking back for the group's last *spell*: 15 results in
a row in which it was absent, or clearly larger than the last listed group. An event is a spell of
one kind after a spell of the other. A publisher keeps a few hundred bytes a group for the last hour
and reads anything older from the log.

## Telling that two groups are the same

Ids alone will not do, since a group that merges or stays off the list loses its id. Each group
keeps the smallest hashes of its members' names. Both rules below ran on the same 216 versions.

| Same if | Raw view | Neutral view | What went wrong |
|---|---|---|---|
| A quarter of the union is shared (16 hashes) | 5 events | 9 events | Two fragments of a forming group were each reported as broken up within 15 s of forming, and one group was reported as formed twice. |
| Most of the smaller is in the larger (64 hashes) | 7 events | 7 events | Those three are gone. The fragments still each raise `formed`. |

The second is in use. (Spells were ten results long in that comparison.)

## Scoring against planted groups

`bench/events` matches each event to a planted group if most of its members are that group's. The
runs are 2,400 s of `desk` at one quote a second, replayed with `--effort 0.3`, raw at 0.4 and
market-neutral at 0.2. Seed 1 was used for tuning and seeds 2 and 3 were not.

Reading the events had suggested that the fault was fragments each raising `formed`. That was the
small part: 10 repeats in six runs. The score showed two larger ones. Each dissolving group in the
neutral view broke up three times on average, once for every piece, because each piece is "the same"
as the whole that was firm before it. And more than half of all events were for nothing planted:
sector groups and slices of the market's cluster, wandering across a margin of a tenth.

Seed 1, with the length of a spell and the margin over the last listed group varied:

| Spell, margin | Raw: formed, of 22 | Delay | Unplanted | Neutral: repeated `formed` | Unplanted |
|---|---|---|---|---|---|
| 10, 10% (before) | 22 | 11 s | 45 | 1 | 64 |
| 10, 25% | 22 | 13 s | 9 | 1 | 18 |
| 10, 33% | 22 | 16 s | 7 | 0 | 3 |
| 10, 50% | 19 | 20 s | 1 | 0 | 0 |
| 15, 10% | 22 | 16 s | 29 | 0 | 40 |
| 15, 25% | 22 | 18 s | 5 | 0 | 4 |
| **15, 33%** | 22 | 22 s | 1 | 0 | 1 |
| 15, 50% | 17 | 24 s | 1 | 0 | 0 |
| 20, 10% | 22 | 21 s | 14 | 0 | 22 |
| 20, 33% | 21 | 26 s | 1 | 0 | 0 |

The margin does most of the work, and waiting longer does little without it. No setting changed the
43 repeated break-ups, which needed a rule: look up the group at its largest in its last two spells,
and raise the event only when nothing of *that* has been listed for a spell. The event then also
names the whole group, where it had named its last scrap.

All three seeds and both views together:

| | Formed | Repeats | Broke up | Repeats | For nothing planted | Median delay of `formed` |
|---|---|---|---|---|---|---|
| Before | 129 of 129 | 10 | 123 of 123 | 126 | 397 | 9 to 11 s |
| Now | 127 of 129 | 0 | 122 of 123 | 0 | 19 | 15 to 22 s |

Of the 19, one is on the seed used for tuning and 18 are on the other two, so the tuning flattered
itself. The three misses are all in the raw view, where a planted group of 100 is not much more than
a third above the tenth group. One of them came from writing the margin as `cut / 3` and not 33%.
The delay counts from the group's first appearance in the list, where a user sees it at once.
