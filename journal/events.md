# Events that noise does not raise

## The problem

The list of groups changes all the time without anything happening in the market. In 216 versions
of the demo, an id entered or left the list 174 times in the raw view and 192 times in the
market-neutral one. Events must also be the same on every publisher, including one that started a
second ago.

## The choice

A state machine for each group is the usual way to damp, but its state depends on when it started,
so it would have to be stored in the log. Instead an event is a function of the last 120 steps of
results alone. Hysteresis is recovered by looking back for the group's last *spell*: ten results in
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

The second is in use. The events were read, and not scored against the generator's planted groups.
Some in the raw view are probably the market's own large cluster being cut up in a new way, which
holds for long enough to pass the damping.

On a shared 32-core AMD EPYC VM, the events of those versions took 6 to 11 ms from memory under the
first rule, and 39 to 160 ms under the second from a publisher that had to read the log first.
