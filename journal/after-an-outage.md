# Where the seconds go after all gateways return

At the broker's load, screens were timely 30 s after all gateways came back from 20 s without power. The goal is 10.

## What was measured

A model measured all of this. One machine played a part of that load on 12 cores: 10,000 instruments, 1.5 million quotes a second, 1,500 list views, 2,000 books and 2,000 screens
with two links, over TLS. It was `broker.py` with all gateways killed for 20 s, and every arrival kept. The first run had two publishers and the others four. Each build ran once, beside other work.

| Seconds after the start | Before | Where they went |
|---|--:|---|
| The gateways have replayed their logs | 0.8 | With the broker's whole catalog and feed: half in applying the records since the checkpoint |
| There is a leader, and the producer has found it | 1.0 | 1.6 with that whole load. A dialer pauses for 0.2 s at most. |
| The log has caught up | 8.3 | The intake, while handshakes and old lists had six of the cores |
| Every list is current | 12.3 | Below |

So the start and the dialers were left alone. The lists had four causes.

1. **Every private stream was hung up,** since a publisher without the log cannot check rights. Screens dialled again three times a second, which took four cores for the whole outage.
   Afterwards each was at whichever publisher came next in its turn, and that had to read the view's past, four views at a time. On 15 machines 3% of the screens got nothing for 30 to 42 s.
   Their delay fell by exactly a second a version, which looked like a pace of two versions a second. But all of those versions came at one instant.
2. **A gateway that had just started had no view's last result in memory.** So each judge and publisher queried the log for each view, and a view got no new result before that.
3. **Judges dropped every list's window,** since a restart of all gateways may have lost results. Filling them again took seconds, and each new step interrupted it.
4. **Judges answered every old version in turn,** at three a second, and the leader had to log and send them all.

## What each change gave

| Build | The log has caught up | Every list is current | Behind the log |
|---|--:|--:|--:|
| Before | 8.3 | 12.3 | 4.0 |
| Streams stay open, and a late step that has waited 1 s is skipped | 7.3 | 12.5 | 5.2 |
| And list judges rest in a backlog (`Respite`) | 5.8 | 9.6 | 3.8 |
| And they keep their windows, and gateways read the last results back (`RunRecall`) | 4.9, 5.0 | 6.8, 7.0 | 1.9, 2.0 |

The second row also has a quicker intake. The changes within a row were not timed apart.

**We had expected skipping to do most of it, and alone it gave nothing.** Only three screens in ten got each result, which showed the second and third causes.

**Holding the streams.** While its lease has run out, a stream says `no quorum` and nothing else. The lease now also needs the copy of the views' shares to be confirmed, so a share that ended
during a cut is seen before anything is sent. Clients used to leave at `no quorum` with both links. Now the first stays unless the second does better, and only the second looks for the log.
The C++ client's second link tries one publisher every 5 s, and goes home afterwards. The Python and browser clients' second links still land anywhere.

**Rejected.** Keeping only the publishers' watches through an outage: with seven publishers most screens would land elsewhere. Giving up on a screen's past after a second or two: it would skip versions that the log has.
Letting a judge trust its own last result if the version agrees: a restored log may have another result of that version.

## The cost

A large cluster's lists now have few results for the seconds of an outage, as the whole market's views already had, and their rules are told `skipped`. A judge that needs under 0.1 s a version does not rest,
and skips only what it cannot reach within a second.

## What stands in the way

The intake. It made up 7 s of backlog a second here, with the generator at three quarters of a core. On 15 machines it made up about 3, and the whole market was timely after 14 s, before these changes.
Of the lists' last 2 s, most go to one old version that a judge begins just before the present arrives.
